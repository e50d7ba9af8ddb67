//! Fails when a stored or wire encoding changes without a new version. See "Changing a format" in
//! docs/internals/storage.md.

mod definitions;
mod encodings;

use definitions::{Definition, SourceDefinitions};
use splitpath_record::Digest;
use std::collections::BTreeSet;
use std::fs;

const UPDATE_COMMAND: &str = "UPDATE_SCHEMA=1 cargo test -p splitpath-schema";

/// Each stored format's name, its version constant, and its root types. The last two are parts of `PATH#NAME;`.
/// Every other serialized type belongs to the cluster version.
const STORED_FORMATS: &[(&str, &str, &[&str])] = &[
    (
        "billing",
        "billing/store.rs#BILLING_FORMAT_VERSION;",
        &["#Contracts;", "#IssuedBill;"],
    ),
    ("block", "block/header.rs#FORMAT_VERSION;", &["record/src/block/"]),
    (
        "checkpoint",
        "join/src/checkpoint.rs#FORMAT_VERSION;",
        &[
            "join/src/checkpoint",
            "join/src/flow",
            "join/src/head",
            "join/src/run_section",
        ],
    ),
    (
        "collector",
        "netflow/src/collector.rs#STATE_VERSION;",
        &["netflow/src/collector.rs"],
    ),
    (
        "documents",
        "document_manifest.rs#FORMAT_VERSION;",
        &["document_manifest.rs"],
    ),
    (
        "file-ledger",
        "files/pages.rs#PAGE_TAG;",
        &["source/src/files/entry.rs"],
    ),
    (
        "live-sample",
        "files/live_history.rs#LIVE_POSITION_TAG;",
        &["source/src/files/entry.rs"],
    ),
    (
        "file-position",
        "files/ledger.rs#POSITION_TAG;",
        &["source/src/files/ledger.rs"],
    ),
    (
        "identity",
        "control/src/identity.rs#MAGIC;",
        &["control/src/identity.rs"],
    ),
    (
        "publication",
        "archive/src/publication.rs#FORMAT_VERSION;",
        &["archive/src/publication.rs", "archive/src/body.rs"],
    ),
    ("voters-file", "recovery/demotion.rs#MAGIC;", &["recovery/demotion.rs"]),
    (
        "control-backup",
        "object_store/backup_format.rs#FORMAT_VERSION;",
        &["object_store/backup_format.rs"],
    ),
    (
        "log-object",
        "object_store/log_format.rs#FORMAT_VERSION;",
        &["object_store/log_format.rs"],
    ),
    ("networks", "network_list.rs#FORMAT_VERSION;", &["network_list.rs"]),
    ("raft-file", "raft/record.rs#MAGIC;", &["raft/record.rs"]),
    (
        "report",
        "report/src/formats.rs#REPORT_FORMAT_VERSION;",
        &[
            "#VersionHeader;",
            "#HourSummary;",
            "#TapCounterSection;",
            "#DerivedMarkSection;",
            "#CounterCheck;",
        ],
    ),
    (
        "revocation-list",
        "security/revocation.rs#FORMAT_VERSION;",
        &["security/revocation.rs"],
    ),
    (
        "segment",
        "log/src/segment.rs#FORMAT_VERSION;",
        &["log/src/frame.rs#LogEntry;", "log/src/index.rs"],
    ),
    (
        "shared-position",
        "shared_position.rs#POSITION_TAG;",
        &["shared_position.rs"],
    ),
    (
        "sparse",
        "report/src/formats.rs#SPARSE_FORMAT_VERSION;",
        &["#EncodedTotals;", "#EncodedCells;", "#SparseSection;"],
    ),
    (
        "spool",
        "spool_directory.rs#FORMAT_VERSION;",
        &["spool_entry.rs", "spool_decoder.rs"],
    ),
    (
        "spool-position",
        "spool_position.rs#POSITION_TAG;",
        &["spool_position.rs"],
    ),
    ("sums", "report/src/formats.rs#SUMS_FORMAT_VERSION;", &["#HourContent;"]),
    (
        "totals",
        "report/src/formats.rs#TOTALS_FORMAT_VERSION;",
        &["#CellSection;", "#OutcomeSection;"],
    ),
    ("trace", "source/src/trace.rs#TRACE_VERSION;", &[]),
];
const CLUSTER_VERSION_CONSTANT: &str = "record/src/cluster_version.rs#NEWEST_CLUSTER_VERSION;";
/// These types are only written as JSON or TOML, or belong to test tools.
const TEXT_TYPES: &[&str] = &[
    "-classify/",
    "-generator/",
    "-history/",
    "-http/",
    "-simulator/",
    "splitpath/src/commands/",
    "splitpath-bench/",
    "splitpath-fault-test/",
    "/config.rs",
    "/reject_file.rs",
];

fn read_source() -> SourceDefinitions {
    let mut source = SourceDefinitions::default();
    for path in glob::glob("../*/src/**/*.rs")
        .unwrap()
        .map(Result::unwrap)
        .filter(|path| !path.ends_with("tests.rs"))
    {
        source.add_file(
            path.strip_prefix("..").unwrap().to_str().unwrap(),
            &fs::read_to_string(&path).unwrap(),
        );
    }
    source
}

fn matches_any(definition: &Definition, patterns: &[&str]) -> bool {
    patterns
        .iter()
        .any(|pattern| format!("{}#{};", definition.path, definition.name).contains(pattern))
}

fn find_constant<'a>(source: &'a SourceDefinitions, pattern: &str) -> &'a str {
    let found = source
        .constants
        .iter()
        .find(|((path, name), _)| format!("{path}#{name};").contains(pattern));
    found
        .unwrap_or_else(|| panic!("no constant matches {pattern}; update STORED_FORMATS"))
        .1
}

/// Returns a line `FORMAT VERSION = DIGEST` for each format and frozen type, then a line for each type that they use.
fn describe_schema(source: &SourceDefinitions) -> Vec<String> {
    let examples = encodings::encode_examples();
    let mut lines = Vec::new();
    let mut visited = Vec::new();
    let mut add_format = |name: &str, version: &str, is_root: &dyn Fn(&Definition, bool) -> bool| {
        let mut roots = Vec::from_iter(source.definitions.iter().enumerate());
        roots.retain(|(index, definition)| is_root(definition, visited.contains(index)));
        assert!(
            !roots.is_empty() || examples.contains_key(name),
            "{name} has no types; update STORED_FORMATS"
        );
        visited.extend(roots.iter().map(|(index, _)| index));
        let layouts = roots
            .iter()
            .map(|(_, root)| source.expand_layout(&root.path, root.layout.clone(), &mut visited));
        let content = format!("{:?} {:?}", BTreeSet::from_iter(layouts), examples.get(name));
        lines.push(format!(
            "{name} {version} = {:.16}",
            Digest::from_content(content.as_bytes())
        ));
    };
    for (name, constant, roots) in STORED_FORMATS {
        add_format(name, find_constant(source, constant), &|definition, _| {
            matches_any(definition, roots)
        });
    }
    for frozen in source
        .definitions
        .iter()
        .filter(|definition| definition.path.contains("legacy"))
    {
        add_format("frozen", &frozen.name, &|definition, _| {
            std::ptr::eq(definition, frozen)
        });
    }
    add_format(
        "cluster",
        find_constant(source, CLUSTER_VERSION_CONSTANT),
        &|definition, is_stored| !is_stored && !definition.is_alias && !matches_any(definition, TEXT_TYPES),
    );
    let types = visited.into_iter().map(|index| {
        let Definition {
            name,
            layout,
            member_names,
            ..
        } = &source.definitions[index];
        format!("type {name} ({}): {layout}", member_names.join(" "))
            .trim_end()
            .to_owned()
    });
    lines.extend(BTreeSet::from_iter(types));
    lines
}

#[test]
fn no_encoding_changes_without_a_new_version() {
    let lines = describe_schema(&read_source());
    for released in fs::read_to_string("released.snap").unwrap().lines() {
        let (format, _) = released.split_once(" = ").unwrap();
        let current = lines.iter().find(|line| line.starts_with(&format!("{format} = ")));
        assert!(
            current.is_none_or(|line| line == released),
            "the released format `{format}` has changed"
        );
    }
    if std::env::var_os("UPDATE_SCHEMA").is_some() {
        fs::write("current.snap", lines.join("\n") + "\n").unwrap();
    }
    let recorded = BTreeSet::from_iter(fs::read_to_string("current.snap").unwrap().lines().map(str::to_owned));
    let differences = &recorded ^ &BTreeSet::from_iter(lines);
    assert!(
        differences.is_empty(),
        "{differences:#?}\nThese unreleased encodings changed. To accept: {UPDATE_COMMAND}"
    );
}
