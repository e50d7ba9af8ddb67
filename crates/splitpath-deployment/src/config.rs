//! Configuration files. A relative path in a file is relative to that file's directory.

use crate::object_store::ObjectStoreSection;
use anyhow::{Context, Result};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize, Serializer};
use splitpath_classify::{DEFAULT_RULES, RuleSet};
use splitpath_engine::EngineConfig;
use splitpath_record::JoinSettings;
use splitpath_runtime::Disk;
use splitpath_runtime::os::OsDisk;
use splitpath_state::streams::StreamsState;
use splitpath_storage::StorageConfig;
use std::fs;
use std::path::{Path, PathBuf};

pub const CLIENT_FILE_NAME: &str = "client.toml";
/// `provision` writes the files of each host into a subdirectory of this one.
pub const HOSTS_DIRECTORY_NAME: &str = "hosts";
pub const RULES_FILE_NAME: &str = "initial-rules.toml";

/// `client.toml`: how taps and commands reach a cluster.
#[derive(Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ClientFile {
    /// The addresses of some of the nodes. The client learns the others from them.
    pub nodes: Vec<String>,
    /// A PEM file with the client's certificate, the authority's certificate and the client's key.
    pub credential: PathBuf,
    /// For a tap: the name of the node on its own machine.
    pub home_node: Option<String>,
}

/// The configuration of one node.
#[derive(Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct NodeFile {
    pub name: String,
    /// The `host:port` at which other processes reach this node.
    pub address: String,
    /// The socket to bind. Default: `address`.
    pub listen_address: Option<String>,
    /// The socket of the HTTP API and the dashboard: HTTPS, unless it is a loopback address. Default: none.
    pub http_address: Option<String>,
    /// A PEM file with a certificate chain and key for HTTPS, which it also turns on. Default: `credential`.
    pub https_certificate: Option<PathBuf>,
    /// A PEM file with the node's certificate, the authority's certificate and the node's key.
    pub credential: PathBuf,
    pub data_directory: PathBuf,
    pub pid_file: Option<PathBuf>,
    /// The addresses of the founding nodes, or of any running nodes for a node that is added later.
    pub seeds: Vec<String>,
    /// The rack or site. The two copies of all data go to different zones. Default: the zone of all nodes without one.
    pub zone: Option<String>,
    /// The node only votes, so that either of two other zones can keep a majority.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub vote_only: bool,
    /// Also weighs the node's share of the partitions. Default: one per core.
    pub compute_threads: Option<std::num::NonZeroUsize>,
    /// Present on the founding nodes, and used only to create the cluster.
    pub bootstrap: Option<BootstrapSection>,
    pub object_store: Option<ObjectStoreSection>,
    #[serde(default, serialize_with = "serialize_changed_settings")]
    pub storage: StorageConfig,
    #[serde(default, serialize_with = "serialize_changed_settings")]
    pub engine: EngineConfig,
}

/// Omits the values that equal their default, so that a generated file follows the defaults of later releases.
fn serialize_changed_settings<T: Default + Serialize, S: Serializer>(
    settings: &T,
    serializer: S,
) -> Result<S::Ok, S::Error> {
    let convert_to_table = |settings: &T| toml::Table::try_from(settings).map_err(serde::ser::Error::custom);
    let mut table = convert_to_table(settings)?;
    let defaults = convert_to_table(&T::default())?;
    table.retain(|key, value| defaults.get(key) != Some(value));
    table.serialize(serializer)
}

#[derive(Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct BootstrapSection {
    pub taps: Vec<String>,
    pub rules_file: Option<PathBuf>,
    #[serde(default)]
    pub join: JoinSettings,
}

impl BootstrapSection {
    /// Returns the section of a new cluster, or fails if a tap name is invalid.
    pub fn from_taps(taps: Vec<String>) -> Result<Self> {
        let mut registry = StreamsState::default();
        taps.iter().try_for_each(|tap| registry.register_tap(tap).map(drop))?;
        Ok(Self {
            taps,
            rules_file: Some(RULES_FILE_NAME.into()),
            join: JoinSettings::default(),
        })
    }
}

pub fn read_text(path: &Path) -> Result<String> {
    fs::read_to_string(path).with_context(|| format!("cannot read {}", path.display()))
}

/// Atomically writes a file that only its owner can read.
pub fn write_text(path: &Path, text: &str) -> Result<()> {
    OsDisk
        .replace_file(path, text.as_bytes())
        .with_context(|| format!("cannot write {}", path.display()))
}

pub fn create_directory(path: &Path) -> Result<()> {
    OsDisk
        .create_directory(path)
        .with_context(|| format!("cannot create {}", path.display()))
}

pub fn read_config<T: DeserializeOwned>(path: &Path) -> Result<T> {
    toml::from_str(&read_text(path)?).with_context(|| format!("invalid configuration in {}", path.display()))
}

pub fn write_config(path: &Path, config: &impl Serialize) -> Result<()> {
    write_text(path, &toml::to_string(config)?)
}

/// Returns the text of a rules file, after checking it. Without `path`, returns the built-in rules.
pub fn read_rules(path: Option<&Path>) -> Result<String> {
    let Some(path) = path else {
        return Ok(DEFAULT_RULES.to_owned());
    };
    let text = read_text(path)?;
    RuleSet::parse(&text).with_context(|| format!("invalid rules in {}", path.display()))?;
    Ok(text)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn node_file_holds_only_the_settings_that_differ_from_the_defaults() {
        let engine = EngineConfig {
            retention_ms: 5,
            ..EngineConfig::default()
        };
        let text = toml::to_string(&NodeFile {
            engine,
            ..NodeFile::default()
        })
        .unwrap();
        assert!(text.ends_with("[storage]\n\n[engine]\nretention_ms = 5\n"), "{text}");
    }
}
