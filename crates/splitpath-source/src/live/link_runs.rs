//! Records which runs have input for which links, so that a start without a link keeps that link's unsaved input.

use super::spool_directory::{SpoolDirectory, ignore_not_found};
use anyhow::{Context, Result};
use std::collections::{BTreeMap, BTreeSet};

const FILE_NAME: &str = "links.json";

pub(super) struct LinkRuns {
    /// The runs that may have unsaved input for each link. The link that has the tap's name is never omitted.
    run_ids: BTreeMap<String, BTreeSet<u64>>,
    current_links: BTreeSet<String>,
    /// Those of `current_links` that had no unsaved input when this run began.
    finished_links: BTreeSet<String>,
}

impl LinkRuns {
    /// Adds the run `run_id`, which feeds `current_links`, to those of `directory`, which has `stored_run_ids`.
    pub fn begin_run(
        directory: &SpoolDirectory,
        stored_run_ids: &BTreeSet<u64>,
        run_id: u64,
        current_links: BTreeSet<String>,
    ) -> Result<Self> {
        let path = directory.path.join(FILE_NAME);
        let mut run_ids: BTreeMap<String, BTreeSet<u64>> = match directory.disk.read_file(&path) {
            Ok(content) => {
                serde_json::from_slice(&content).with_context(|| format!("{} is damaged; delete it", path.display()))?
            }
            Err(error) => ignore_not_found(Err(error)).map(|()| BTreeMap::new())?,
        };
        run_ids.retain(|_, ids| {
            ids.retain(|id| stored_run_ids.contains(id));
            !ids.is_empty()
        });
        let finished_links = current_links
            .iter()
            .filter(|link| !run_ids.contains_key(*link))
            .cloned()
            .collect();
        for link in &current_links {
            // A spool of format 2 has no such file, so any of its runs may have fed the link.
            run_ids
                .entry(link.clone())
                .or_insert_with(|| stored_run_ids.clone())
                .insert(run_id);
        }
        let runs = Self {
            run_ids,
            current_links,
            finished_links,
        };
        if !runs.current_links.is_empty() {
            runs.write_file(directory)?;
        }
        runs.describe_omitted_links()
            .iter()
            .for_each(|message| tracing::warn!("{message}"));
        Ok(runs)
    }

    /// Adds `links` to those that the run `run_id` feeds.
    pub fn add_links(
        &mut self,
        directory: &SpoolDirectory,
        run_id: u64,
        links: impl Iterator<Item = String>,
    ) -> Result<()> {
        for link in links {
            self.run_ids.entry(link.clone()).or_default().insert(run_id);
            self.current_links.insert(link);
        }
        self.write_file(directory)
    }

    /// Records that another process feeds `link` instead of the run `run_id`. Earlier runs keep their unsaved input.
    pub fn remove_link(&mut self, directory: &SpoolDirectory, run_id: u64, link: &str) -> Result<()> {
        if !self.current_links.remove(link) {
            return Ok(());
        }
        let is_finished = self.finished_links.remove(link);
        if let Some(ids) = self.run_ids.get_mut(link) {
            ids.retain(|&id| id != run_id && !is_finished);
        }
        self.run_ids.retain(|_, ids| !ids.is_empty());
        self.write_file(directory)
    }

    /// Records that the input has ended, and that `link` has saved all of it.
    pub fn finish_link(&mut self, directory: &SpoolDirectory, link: &str) -> Result<()> {
        self.run_ids.remove(link);
        self.write_file(directory)
    }

    /// Returns the links that this process does not feed, each with the runs that are kept for it.
    pub fn iter_omitted_links(&self) -> impl Iterator<Item = (&String, &BTreeSet<u64>)> {
        self.run_ids
            .iter()
            .filter(|(link, _)| !self.current_links.contains(*link))
    }

    /// Returns the cause and the remedy for each omitted link.
    pub fn describe_omitted_links(&self) -> Vec<String> {
        Vec::from_iter(self.iter_omitted_links().map(|(link, _)| {
            format!(
                "the spool keeps input of link {link:?} that may be unsaved; restart the tap with that link's \
                 --interface to send it, or remove the link from the spool's {FILE_NAME} to discard it"
            )
        }))
    }

    fn write_file(&self, directory: &SpoolDirectory) -> Result<()> {
        let path = directory.path.join(FILE_NAME);
        (directory.disk.replace_file(&path, &serde_json::to_vec(&self.run_ids)?))
            .with_context(|| format!("cannot write {}", path.display()))
    }
}
