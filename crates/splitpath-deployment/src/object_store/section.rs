//! The keys of `[object_store]`, and the files that belong to it.

use super::client::{Backend, OpenBackend, StoreClient};
use super::directory::open_directory;
use crate::config::{NodeFile, read_config, read_text, write_config, write_text};
use anyhow::{Context, Result, bail, ensure};
use object_store::aws::AmazonS3Builder;
use object_store::prefix::PrefixStore;
use object_store::{Certificate, ClientOptions, RetryConfig};
use serde::{Deserialize, Serialize};
use splitpath_objects::{ObjectStoreConfig, StoreKey};
use splitpath_record::time::{DAY_MS, HOUR_MS, parse_duration_ms};
use splitpath_runtime::ObjectStore;
use splitpath_runtime::os::OsHost;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::{Arc, OnceLock};
use std::time::Duration;
use url::Url;

pub const KEY_FILE_NAME: &str = "object-store.key";
/// A site keeps its table in this file, for the nodes that are added later.
const SITE_FILE_NAME: &str = "object-store.toml";
/// Of one HTTP request. A listing has several.
const HTTP_TIMEOUT: Duration = Duration::from_mins(2);
const MAX_DURATION_MS: u64 = 3660 * DAY_MS;

#[derive(Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ObjectStoreSection {
    /// `s3://BUCKET/PREFIX` or `file:///DIRECTORY`.
    pub url: String,
    /// The URL of an S3-compatible server. Default: Amazon S3.
    pub endpoint: Option<String>,
    pub region: Option<String>,
    /// The secret is not in this table, because the taps' user can read a node's configuration.
    pub credentials_file: Option<PathBuf>,
    /// A PEM file with the authorities of `endpoint`. Default: those of the system.
    pub ca_certificate: Option<PathBuf>,
    /// Default: [`KEY_FILE_NAME`].
    pub key_file: Option<PathBuf>,
    /// See [`ObjectStoreConfig`] for the remaining keys.
    pub retention: Option<String>,
    pub backup_interval: Option<String>,
    pub upload_interval: Option<String>,
    pub verify_uploads: Option<bool>,
}

fn parse_duration(key: &str, text: &Option<String>, default: Duration) -> Result<Duration> {
    let Some(text) = text else { return Ok(default) };
    let duration_ms = parse_duration_ms(text).ok();
    let duration_ms = duration_ms.filter(|duration_ms| (1..=MAX_DURATION_MS).contains(duration_ms));
    let duration_ms =
        duration_ms.with_context(|| format!("`{key}` is {text:?}, expected a duration from \"1ms\" to \"3660d\""))?;
    Ok(Duration::from_millis(duration_ms))
}

fn read_key(path: &Path) -> Result<StoreKey> {
    StoreKey::from_text(&read_text(path)?).with_context(|| format!("invalid key in {}", path.display()))
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct CredentialsFile {
    access_key_id: String,
    secret_access_key: String,
}

fn read_credentials(path: &Path) -> Result<CredentialsFile> {
    let is_token = |text: &str| !text.is_empty() && text.bytes().all(|byte| byte.is_ascii_graphic());
    // The parser's error would quote the secret.
    let file = toml::from_str::<CredentialsFile>(&read_text(path)?).ok();
    let file = file.filter(|file| is_token(&file.access_key_id) && is_token(&file.secret_access_key));
    file.with_context(|| {
        format!(
            "{} must have exactly two lines: access_key_id = \"ID\" and secret_access_key = \"SECRET\"",
            path.display()
        )
    })
}

impl ObjectStoreSection {
    /// Returns the store and its settings, without a request to it. `config_path` is the file with this table.
    pub fn open_store(&self, config_path: &Path) -> Result<(Arc<dyn ObjectStore>, ObjectStoreConfig)> {
        let open = || {
            let key_path = config_path.with_file_name(self.key_file.as_deref().unwrap_or(KEY_FILE_NAME.as_ref()));
            let config = self.build_config(read_key(&key_path)?)?;
            let (open_backend, directory) = self.prepare_backend(config_path)?;
            let client: Arc<dyn ObjectStore> = Arc::new(StoreClient::start(open_backend, directory)?);
            anyhow::Ok((client, config))
        };
        open().with_context(|| format!("invalid [object_store] in {}", config_path.display()))
    }

    /// Fails if `retention` is so short that it is probably a mistake, which would delete the log for good.
    pub fn check_retention(&self, local_retention_ms: u64) -> Result<()> {
        let retention = parse_duration("retention", &self.retention, Duration::MAX)?;
        ensure!(
            retention >= Duration::from_millis(HOUR_MS.min(local_retention_ms)),
            "`retention` of [object_store] is {retention:?}, expected at least \"1h\". It also deletes the log on the \
             nodes, so a shorter one needs an equally short `retention_ms` in [engine]"
        );
        Ok(())
    }

    fn build_config(&self, key: StoreKey) -> Result<ObjectStoreConfig> {
        let defaults = ObjectStoreConfig::from_key(key);
        let retention = Duration::from_millis(defaults.retention_ms);
        Ok(ObjectStoreConfig {
            retention_ms: parse_duration("retention", &self.retention, retention)?.as_millis() as u64,
            backup_interval: parse_duration("backup_interval", &self.backup_interval, defaults.backup_interval)?,
            upload_interval: parse_duration("upload_interval", &self.upload_interval, defaults.upload_interval)?,
            verifies_uploads: self.verify_uploads.unwrap_or(defaults.verifies_uploads),
            ..defaults
        })
    }

    /// Also returns the directory, if the store is one.
    fn prepare_backend(&self, config_path: &Path) -> Result<(OpenBackend, Option<PathBuf>)> {
        let is_plain = |url: &Url| url.authority() == url.host_str().unwrap_or_default() && url.query().is_none();
        let url = Url::parse(&self.url).ok();
        let url = url.filter(|url| is_plain(url) && url.fragment().is_none() && self.url.contains("://"));
        match url.as_ref().map(|url| (url, url.scheme(), url.host_str())) {
            Some((url, "s3", Some(bucket))) => Ok((self.prepare_bucket(bucket, url.path(), config_path)?, None)),
            Some((url, "file", None)) if let Ok(directory) = url.to_file_path() => {
                let s3_files = [&self.credentials_file, &self.ca_certificate];
                ensure!(
                    self.endpoint.is_none() && self.region.is_none() && s3_files.iter().all(|path| path.is_none()),
                    "`url` is a directory, so `endpoint`, `region`, `credentials_file` and `ca_certificate` have no effect"
                );
                let path = directory.clone();
                Ok((Arc::new(move || open_directory(&path)), Some(directory)))
            }
            // The value is not repeated, since it may hold a password.
            _ => bail!("`url` must be s3://BUCKET, s3://BUCKET/PREFIX or file:///DIRECTORY"),
        }
    }

    fn prepare_bucket(&self, bucket: &str, prefix: &str, config_path: &Path) -> Result<OpenBackend> {
        // Without static credentials, the crate would ask the instance metadata service.
        let credentials_file = (self.credentials_file.as_ref()).context("an s3:// `url` needs `credentials_file`")?;
        let credentials = read_credentials(&config_path.with_file_name(credentials_file))?;
        let prefix = object_store::path::Path::from_url_path(prefix).context("invalid prefix in `url`")?;
        let is_name_byte = |byte: u8| byte.is_ascii_alphanumeric() || b"-._".contains(&byte);
        let is_name = |text: &str| !text.is_empty() && text.bytes().all(is_name_byte);
        let region = self.region.as_deref().unwrap_or("us-east-1");
        ensure!(is_name(bucket), "invalid bucket {bucket:?} in `url`");
        ensure!(is_name(region), "invalid `region` {region:?}");
        let mut options = ClientOptions::new().with_timeout(HTTP_TIMEOUT);
        let mut builder = AmazonS3Builder::new();
        if let Some(endpoint) = &self.endpoint {
            let url = Url::parse(endpoint).ok().filter(|url| {
                matches!(url.scheme(), "http" | "https") && !url.authority().contains('@') && url.query().is_none()
            });
            let url = url.context("`endpoint` must be https://HOST[:PORT] or http://HOST[:PORT]")?;
            let is_http = url.scheme() == "http";
            options = options.with_allow_http(is_http).with_no_system_certificates(is_http);
            builder = builder.with_endpoint(url);
        }
        if let Some(path) = self
            .ca_certificate
            .as_ref()
            .map(|path| config_path.with_file_name(path))
        {
            let certificates = Certificate::from_pem_bundle(read_text(&path)?.as_bytes()).unwrap_or_default();
            ensure!(!certificates.is_empty(), "{} has no certificate", path.display());
            let only_given = options.with_no_system_certificates(true);
            options = (certificates.into_iter()).fold(only_given, ClientOptions::with_root_certificate);
        }
        let builder = builder
            .with_bucket_name(bucket)
            .with_region(region)
            .with_access_key_id(credentials.access_key_id)
            .with_secret_access_key(credentials.secret_access_key)
            .with_client_options(options)
            // The copy that is read back shows the same damage as the digest of a request.
            .with_unsigned_payload(self.verify_uploads != Some(false))
            // The callers repeat their work, and raise an alarm meanwhile.
            .with_retry(RetryConfig {
                max_retries: 2,
                ..RetryConfig::default()
            });
        let backend = OnceLock::<Backend>::new();
        Ok(Arc::new(move || {
            if let Some(backend) = backend.get() {
                return Ok(backend.clone());
            }
            #[expect(
                deprecated,
                reason = "the content is encrypted with a symmetric key before TLS sees it"
            )]
            let provider = rustls::crypto::ring::default_provider();
            // This fails only if the process already has a provider.
            _ = provider.install_default();
            let bucket = builder.clone().build().map_err(io::Error::other)?;
            Ok((backend.get_or_init(|| Arc::new(PrefixStore::new(bucket, prefix.clone())))).clone())
        }))
    }
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct SiteFile {
    object_store: ObjectStoreSection,
}

/// The table and the key that all nodes of a site get.
pub struct SiteStore {
    section: ObjectStoreSection,
    key: StoreKey,
    /// The name and content of the other files that `section` refers to.
    files: Vec<(&'static str, String)>,
}

impl SiteStore {
    /// Reads `path`, or else the table of an earlier run in `site_directory`. The key is the table's `key_file`, else
    /// that of the site, else a new one. Writes nothing.
    pub fn read_files(site_directory: &Path, path: Option<&Path>) -> Result<Option<Self>> {
        let site_path = site_directory.join(SITE_FILE_NAME);
        let Some(path) = path.or(site_path.exists().then_some(&site_path)) else {
            return Ok(None);
        };
        let SiteFile { object_store: section } = read_config(path)?;
        let site_key_path = site_directory.join(KEY_FILE_NAME);
        // A site with a table has used its key, and a new one would make its objects unreadable.
        let has_site_key = site_key_path.exists() || site_path.exists() && path != site_path;
        let site_key = has_site_key.then(|| read_key(&site_key_path)).transpose()?;
        let given_key = (section
            .key_file
            .as_ref()
            .map(|name| read_key(&path.with_file_name(name))))
        .transpose()?;
        ensure!(
            site_key.is_none() || given_key.is_none() || site_key == given_key,
            "`key_file` in {} has another key than {}, and a cluster's key cannot be changed",
            path.display(),
            site_key_path.display()
        );
        let key = (given_key.or(site_key)).unwrap_or_else(|| StoreKey::generate(&OsHost::default()));
        (section
            .build_config(key.clone())
            .and_then(|_| section.prepare_backend(path)))
        .with_context(|| format!("invalid [object_store] in {}", path.display()))?;
        let mut files = Vec::new();
        let mut copy_file = |source: Option<PathBuf>, name: &'static str| {
            let Some(source) = source else { return Ok(None) };
            files.push((name, read_text(&path.with_file_name(source))?));
            anyhow::Ok(Some(name.into()))
        };
        let section = ObjectStoreSection {
            key_file: Some(KEY_FILE_NAME.into()),
            credentials_file: copy_file(section.credentials_file, "object-store.credentials")?,
            ca_certificate: copy_file(section.ca_certificate, "object-store-ca.pem")?,
            ..section
        };
        Ok(Some(Self { section, key, files }))
    }

    /// Gives the table to the site, and to the nodes of `node_paths`. Returns those of them that have changed.
    pub fn write_files(&self, site_directory: &Path, node_paths: Vec<PathBuf>) -> Result<Vec<PathBuf>> {
        for path in &node_paths {
            self.section
                .check_retention(read_config::<NodeFile>(path)?.engine.retention_ms)?;
        }
        let site_path = site_directory.join(SITE_FILE_NAME);
        self.write_referenced_files(&site_path)?;
        let object_store = self.section.clone();
        write_config(&site_path, &SiteFile { object_store })?;
        let mut changed_paths = Vec::new();
        for path in node_paths {
            self.write_referenced_files(&path)?;
            let mut node: NodeFile = read_config(&path)?;
            if node.object_store.replace(self.section.clone()).as_ref() != Some(&self.section) {
                write_config(&path, &node)?;
                changed_paths.push(path);
            }
        }
        Ok(changed_paths)
    }

    fn write_referenced_files(&self, config_path: &Path) -> Result<()> {
        let key_path = config_path.with_file_name(KEY_FILE_NAME);
        ensure!(
            !key_path.exists() || read_key(&key_path)? == self.key,
            "{} has another key than the site",
            key_path.display()
        );
        write_text(&key_path, &self.key.format_text())?;
        (self.files.iter()).try_for_each(|(name, text)| write_text(&config_path.with_file_name(name), text))
    }
}
