//! Stops a node that converts the files of commit a523f5e at each of its disk operations.

use crate::samples::{RELEASES, unpack_sample};
use futures::future::BoxFuture;
use splitpath_node::{Node, NodeConfig};
use splitpath_runtime::memory::{DiskFaults, MemoryDisk};
use splitpath_runtime::{Disk, Environment, Lane, Message, Network, RequestEncoder, Router, RpcError, os};
use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::sync::Arc;

struct SilentNetwork;

impl Network for SilentNetwork {
    fn send_request(&self, _: &str, _: Lane, _: u16, _: RequestEncoder) -> BoxFuture<'_, Result<Message, RpcError>> {
        Box::pin(std::future::pending())
    }
}

fn copy_directory(source: &Path, disk: &MemoryDisk, destination: &Path) {
    disk.create_directory(destination).unwrap();
    for entry in source.read_dir().unwrap().map(Result::unwrap) {
        match destination.join(entry.file_name()) {
            path if entry.path().is_dir() => copy_directory(&entry.path(), disk, &path),
            path => disk.replace_file(&path, &std::fs::read(entry.path()).unwrap()).unwrap(),
        }
    }
}

fn load_sample_disk() -> MemoryDisk {
    let directory = tempfile::TempDir::new().unwrap();
    let disk = MemoryDisk::new(1);
    unpack_sample(RELEASES[0], "cluster.tar.gz", directory.path());
    copy_directory(&directory.path().join("node-1"), &disk, Path::new("/node"));
    disk
}

fn start_node(disk: &MemoryDisk) -> anyhow::Result<()> {
    let environment = Environment {
        disk: Arc::new(disk.clone()),
        ..os::create_environment(Arc::new(SilentNetwork))
    };
    let name = "node-1".to_owned();
    let address = "node-1.invalid:1".to_owned();
    let config = NodeConfig {
        name,
        seeds: vec![address.clone()],
        address,
        directory: "/node".into(),
        ..Default::default()
    };
    let runtime = tokio::runtime::Builder::new_current_thread().enable_time().build()?;
    runtime
        .block_on(Node::start(environment, config, &Router::default()))
        .map(drop)
}

/// Returns the digest of each file after a complete start.
fn convert_files(disk: MemoryDisk) -> BTreeMap<PathBuf, splitpath_record::Digest> {
    disk.set_faults(DiskFaults::default());
    start_node(&disk).unwrap();
    let compute_digest = |path: &Path| splitpath_record::Digest::from_content(&disk.read_file(path).unwrap());
    disk.list_files()
        .into_iter()
        .map(|(path, _)| (path.clone(), compute_digest(&path)))
        .collect()
}

#[test]
fn kill_or_power_loss_at_any_disk_operation_gives_the_same_files() {
    let original = load_sample_disk();
    let expected = convert_files(original.take_snapshot());
    for operation_count in 0.. {
        let disk = original.take_snapshot();
        disk.set_faults(DiskFaults {
            remaining_operation_count: Some(operation_count),
            ..DiskFaults::default()
        });
        let result = start_node(&disk);
        assert_eq!(
            convert_files(disk.take_snapshot()),
            expected,
            "kill at {operation_count}"
        );
        // An index is never synced. The first read that fails its checksum rebuilds it from its segment.
        let mut files = convert_files(disk.take_power_loss_snapshot());
        files.extend(
            expected
                .clone()
                .into_iter()
                .filter(|(path, _)| path.extension() == Some("index".as_ref())),
        );
        assert_eq!(files, expected, "power loss at {operation_count}");
        if !disk.has_stopped() {
            assert!(
                result.is_ok() && operation_count > 10,
                "{result:?} after {operation_count} operations"
            );
            break;
        }
    }
}

#[test]
fn converted_index_equals_one_that_is_rebuilt_from_its_segment() {
    let disk = load_sample_disk();
    let expected = convert_files(disk.take_snapshot());
    let (path, _) = disk
        .list_files()
        .into_iter()
        .find(|(path, _)| path.to_string_lossy().ends_with(".v1.index"))
        .unwrap();
    assert!(!expected.contains_key(&path));

    // A conversion does not read the segment, so damage there shows which of the two ways was used.
    let damaged = disk.take_snapshot();
    let converted_path = path.with_extension("").with_extension("v2.index");
    damaged.corrupt_byte(&path.with_extension("segment"), 20);
    assert_eq!(convert_files(damaged)[&converted_path], expected[&converted_path]);

    disk.remove_file(&path).unwrap();
    assert_eq!(convert_files(disk), expected);
}
