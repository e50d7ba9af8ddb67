//! The manifest of a publication of documents. Their contents follow it in the file, in the same order.

use anyhow::{Context, Result, bail};
use serde::{Deserialize, Serialize};
use splitpath_record::Digest;
use splitpath_state::PublicationId;

/// The first byte of a manifest.
const FORMAT_VERSION: u8 = 1;

#[derive(Serialize, Deserialize)]
pub struct DocumentHeader {
    pub key: String,
    pub digest: Digest,
    pub length: usize,
}

#[derive(Serialize, Deserialize)]
pub struct DocumentManifest {
    pub previous: Option<PublicationId>,
    pub documents: Vec<DocumentHeader>,
}

impl DocumentManifest {
    pub fn encode(&self) -> Vec<u8> {
        postcard::to_vec(&(FORMAT_VERSION, self)).expect("a manifest is serializable")
    }

    pub fn decode(encoded: &[u8]) -> Result<Self> {
        match encoded.split_first().context("the manifest is empty")? {
            (&FORMAT_VERSION, body) => Ok(postcard::from_bytes_exact(body)?),
            (version, _) => bail!("the documents have format version {version}, which this release does not know"),
        }
    }
}

impl DocumentHeader {
    pub fn verify_content(&self, content: &[u8]) -> Result<()> {
        let digest = Digest::from_content(content);
        anyhow::ensure!(
            digest == self.digest,
            "document {:?} has digest {digest}, expected {}",
            self.key,
            self.digest
        );
        Ok(())
    }
}
