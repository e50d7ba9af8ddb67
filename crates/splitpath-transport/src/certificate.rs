//! What a certificate says about its holder.

use anyhow::{Context, Result};
use rustls::pki_types::CertificateDer;
use rustls::pki_types::pem::PemObject;
use splitpath_record::Digest;
use splitpath_runtime::Peer;

#[derive(Clone, Debug)]
pub struct CertificateInfo {
    /// The digest of the certificate, by which it is revoked.
    pub id: Digest,
    pub peer: Peer,
    pub expiry_ms: u64,
}

impl CertificateInfo {
    /// Reads the first certificate in `pem`, without verifying it.
    pub fn from_pem(pem: &str) -> Result<Self> {
        Self::from_der(&CertificateDer::from_pem_slice(pem.as_bytes()).context("no certificate found")?)
    }

    /// Reads the verified certificate of the other end of `connection`.
    pub(crate) fn from_connection(connection: &rustls::CommonState) -> Result<Self> {
        Self::from_der(
            connection
                .peer_certificates()
                .and_then(<[_]>::first)
                .context("the peer has no certificate")?,
        )
    }

    fn from_der(der: &[u8]) -> Result<Self> {
        let (_, certificate) = x509_parser::parse_x509_certificate(der)?;
        let subject = certificate.subject();
        let role = subject
            .iter_organizational_unit()
            .next()
            .context("the certificate names no role")?
            .as_str()?;
        let name = subject
            .iter_common_name()
            .next()
            .context("the certificate has no common name")?
            .as_str()?;
        Ok(Self {
            id: Digest::from_content(der),
            peer: Peer::from_role_and_name(role, name)?,
            expiry_ms: u64::try_from(certificate.validity().not_after.timestamp())? * 1000,
        })
    }
}
