//! The in-memory index of the archived documents, and the decoded ones that every report needs.

use crate::document_manifest::DocumentHeader;
use crate::publication::Manifest;
use splitpath_record::LinkSettings;
use splitpath_state::PublicationId;
use splitpath_state::processing::ReportedLoss;
use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::sync::Arc;

/// Where one content of a document is stored.
pub struct DocumentLocation {
    pub publication: PublicationId,
    pub offset: u64,
    pub header: DocumentHeader,
}

/// A prefix of the committed chain. It only grows.
#[derive(Default)]
pub struct DocumentCatalog {
    pub chain: Vec<PublicationId>,
    /// The contents that each key has had, oldest first.
    locations: BTreeMap<String, Vec<Arc<DocumentLocation>>>,
    /// The difference of each version of the link settings from the previous one.
    link_differences: Vec<LinkSettings>,
    pub latest_links: Arc<LinkSettings>,
    /// Oldest first.
    pub losses: Vec<ReportedLoss>,
}

impl DocumentCatalog {
    pub fn append_publication(&mut self, publication: PublicationId, manifest: Manifest) {
        self.chain.push(publication);
        let mut next_offset = manifest.body_offset;
        for header in manifest.documents {
            let offset = next_offset;
            next_offset += header.length as u64;
            let locations = self.locations.entry(header.key.clone()).or_default();
            locations.push(Arc::new(DocumentLocation {
                publication,
                offset,
                header,
            }));
        }
    }

    /// Returns the content that `key` had when `latest_id` was the newest publication.
    pub fn find_location(&self, key: &str, latest_id: Option<PublicationId>) -> Option<Arc<DocumentLocation>> {
        let locations = self.locations.get(key)?;
        locations
            .iter()
            .rfind(|location| Some(location.publication) <= latest_id)
            .cloned()
    }

    /// Returns the keys from `first_key` on that existed when `latest_id` was the newest publication.
    pub fn list_keys(&self, first_key: &str, latest_id: Option<PublicationId>) -> impl Iterator<Item = &String> {
        self.locations
            .range(first_key.to_owned()..)
            .filter(move |(_, locations)| Some(locations[0].publication) <= latest_id)
            .map(|(key, _)| key)
    }

    pub fn append_link_difference(&mut self, difference: LinkSettings) {
        Arc::make_mut(&mut self.latest_links).apply_difference(&difference);
        self.link_differences.push(difference);
    }

    /// Calls `visit` with each change that led to one of `versions`, and with the link settings that it replaced.
    pub fn visit_link_changes(
        &self,
        versions: RangeInclusive<u32>,
        mut visit: impl FnMut(&LinkSettings, &LinkSettings),
    ) {
        let mut settings = LinkSettings::default();
        for difference in &self.link_differences {
            if versions.contains(&difference.version) {
                visit(difference, &settings);
            }
            settings.apply_difference(difference);
        }
    }

    pub fn find_links(&self, version: u32) -> Option<Arc<LinkSettings>> {
        if version == self.latest_links.version {
            return Some(self.latest_links.clone());
        }
        let index = self
            .link_differences
            .binary_search_by_key(&version, |difference| difference.version)
            .ok()?;
        let mut settings = LinkSettings::default();
        self.link_differences[..=index]
            .iter()
            .for_each(|difference| settings.apply_difference(difference));
        Some(Arc::new(settings))
    }
}
