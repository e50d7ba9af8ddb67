//! The authority directory: the authority's certificate and key, and a record of what it has issued.

use crate::config::{ClientFile, NodeFile, create_directory, read_text, write_config, write_text};
use anyhow::{Context, Result, ensure};
use splitpath_runtime::Peer;
use splitpath_transport::{Authority, CertificateInfo, DEFAULT_VALID_DAYS};
use std::path::{Path, PathBuf};

/// The name of the authority directory among a cluster's configuration files.
pub const AUTHORITY_DIRECTORY_NAME: &str = "authority";
const CERTIFICATE_FILE_NAME: &str = "ca.pem";
const KEY_FILE_NAME: &str = "ca-key.pem";
const ISSUED_DIRECTORY_NAME: &str = "issued";
const CERTIFICATE_END: &str = "-----END CERTIFICATE-----\n";

pub struct AuthorityDirectory {
    path: PathBuf,
    authority: Authority,
}

impl AuthorityDirectory {
    /// Opens the authority in `path`, after generating one if there is none.
    pub fn open_or_create(path: &Path) -> Result<Self> {
        if !path.join(KEY_FILE_NAME).exists() {
            let authority = Authority::generate()?;
            create_directory(&path.join(ISSUED_DIRECTORY_NAME))?;
            write_text(&path.join(CERTIFICATE_FILE_NAME), authority.certificate_pem())?;
            write_text(&path.join(KEY_FILE_NAME), &authority.serialize_key())?;
        }
        Self::open(path)
    }

    pub fn open(path: &Path) -> Result<Self> {
        let certificate = read_text(&path.join(CERTIFICATE_FILE_NAME))?;
        let key = read_text(&path.join(KEY_FILE_NAME))?;
        let authority = Authority::from_pem(certificate, &key)
            .with_context(|| format!("invalid authority in {}", path.display()))?;
        Ok(Self {
            path: path.to_owned(),
            authority,
        })
    }

    /// Writes a new credential to `output_path`, and keeps its certificate so that it can be revoked if it is lost.
    pub fn write_credential(
        &self,
        peer: &Peer,
        hosts: &[String],
        valid_days: u16,
        output_path: &Path,
    ) -> Result<CertificateInfo> {
        ensure!(!peer.to_role_and_name().1.is_empty(), "a credential needs a name");
        let pem = self.authority.issue_credential(peer, hosts, valid_days)?;
        let certificate_pem = pem.split_inclusive(CERTIFICATE_END).next().unwrap_or_default();
        let certificate = CertificateInfo::from_pem(certificate_pem)?;
        write_text(
            &self
                .path
                .join(ISSUED_DIRECTORY_NAME)
                .join(format!("{}.pem", certificate.id)),
            certificate_pem,
        )?;
        write_text(output_path, &pem)?;
        Ok(certificate)
    }

    /// Writes `node` to `path`, and its credential beside it.
    pub fn write_node_files(&self, path: &Path, node: NodeFile, host: &str) -> Result<()> {
        let credential = self.provide_credential(path, &Peer::Node(node.name.clone()), &[host.to_owned()])?;
        write_config(path, &NodeFile { credential, ..node })
    }

    /// Writes `client` to `path`, and the credential of `peer` beside it.
    pub fn write_client_files(&self, path: &Path, client: ClientFile, peer: &Peer) -> Result<()> {
        write_config(
            path,
            &ClientFile {
                credential: self.provide_credential(path, peer, &[])?,
                ..client
            },
        )
    }

    pub fn write_admin_files(&self, path: &Path, nodes: Vec<String>) -> Result<()> {
        self.write_client_files(
            path,
            ClientFile {
                nodes,
                ..ClientFile::default()
            },
            &Peer::Admin("admin".to_owned()),
        )
    }

    /// Returns the file name of the credential beside `config_path`, after issuing it if it does not exist.
    fn provide_credential(&self, config_path: &Path, peer: &Peer, hosts: &[String]) -> Result<PathBuf> {
        let path = config_path.with_extension("pem");
        if !path.exists() {
            self.write_credential(peer, hosts, DEFAULT_VALID_DAYS, &path)?;
        }
        Ok(path.file_name().unwrap_or_default().into())
    }

    pub fn list_certificates(&self) -> Result<Vec<CertificateInfo>> {
        let entries = self.path.join(ISSUED_DIRECTORY_NAME).read_dir()?;
        entries
            .map(|entry| CertificateInfo::from_pem(&read_text(&entry?.path())?))
            .collect()
    }
}
