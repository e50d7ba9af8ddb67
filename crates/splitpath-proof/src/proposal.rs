//! Derives declarations from what a link has saved, for an operator to check.

use crate::remedy::{find_settings, is_minimum};
use crate::run::{Ending, MAX_REORDER_MS, Run};
use crate::{Amendment, Cause, Finding, LinkProof, StreamPattern};
use anyhow::{Result, ensure};
use splitpath_record::time::format_time;
use splitpath_record::{
    ALL_TIME_MS, Assumption, ExportStream, ExporterProfile, ExporterProfiles, LinkExporters, Retirement, Timeline,
    select_profile,
};
use std::collections::{BTreeMap, BTreeSet};
use std::net::IpAddr;

/// Profiles that confirm the decoders' latest assumptions, and the observations behind each by its name.
pub struct Proposal {
    pub profiles: ExporterProfiles,
    pub comments: BTreeMap<String, Vec<String>>,
}

impl LinkProof {
    /// Whether a current stream with records of the link is in the `domains` of no profile.
    pub fn has_undeclared_stream(&self, exporters: &LinkExporters) -> bool {
        let link_last_ms = self.runs.iter().map(|run| run.last_ms).max().unwrap_or(0);
        self.runs.iter().any(|run| {
            let ExportStream { exporter, domain, .. } = run.stream;
            let profile = exporters.find_profile(exporter, Some(domain), u64::MAX - 1);
            run.record_time_ms.is_some()
                && link_last_ms <= run.last_ms + splitpath_record::BOUNDARY_TOLERANCE_MS
                && profile.is_none_or(|profile| !profile.domains.contains(&domain))
        })
    }

    /// Adds to the `declared` profiles. A stream that `findings` show as silent, or that has ended, gets no domain.
    pub fn propose_profiles(&self, declared: ExporterProfiles, findings: &[Finding]) -> Result<Proposal> {
        let mut proposal = Proposal {
            profiles: declared.clone(),
            comments: BTreeMap::new(),
        };
        let declared = Timeline::new_constant(declared);
        let link_last_ms = self.runs.iter().map(|run| run.last_ms).max().unwrap_or(0);
        let streams = self
            .runs
            .iter()
            .filter(|run| run.record_time_ms.is_some())
            .map(|run| run.stream);
        let streams = streams.chain(self.doubts.0.keys().map(|(stream, _)| *stream));
        let mut addresses = BTreeSet::from_iter(streams.map(|stream| stream.exporter));
        // Files that name no exporter get the profile of the link's only router.
        let has_one_router = addresses.iter().flatten().count() == 1;
        addresses.retain(|address| address.is_some() || !has_one_router);
        // The profile for any address comes first, so that its keys do not change the others.
        for address in addresses {
            let is_selected = |exporter: Option<IpAddr>| exporter == address || has_one_router;
            let doubts = self
                .doubts
                .0
                .iter()
                .filter(|((stream, _), _)| is_selected(stream.exporter));
            let mut assumptions = Vec::from_iter(doubts.filter_map(|(&(stream, cause), doubt)| {
                match self.doubts.narrow_cause(stream, cause) {
                    Cause::Assumption(assumption) => Some((doubt.export_time_ms.get_bounds().end, assumption)),
                    _ => None,
                }
            }));
            assumptions.sort_by(|left, right| right.cmp(left));
            let (mut accepted, mut comments) = (Vec::new(), Vec::new());
            for (end_ms, assumption) in assumptions
                .into_iter()
                .filter(|(_, assumption)| !assumption.is_applied_setting() && find_settings(&[*assumption]).is_some())
            {
                accepted.push(assumption);
                // A declared value stays, and a rate of the past would override the one that is announced now.
                let is_declared_otherwise = find_settings(&[assumption]).is_some_and(|settings| {
                    let streams = StreamPattern { address, domain: None };
                    !is_minimum(assumption) && Amendment { streams, settings }.replaces_value(&declared, ALL_TIME_MS)
                });
                let has_ended = matches!(assumption, Assumption::SamplingInterval(_)) && end_ms <= link_last_ms;
                if is_declared_otherwise || has_ended || find_settings(&accepted).is_none() {
                    accepted.pop();
                    let settings = find_settings(&[assumption]).unwrap_or_default();
                    let time = format_time(end_ms);
                    comments.extend(
                        settings
                            .iter()
                            .map(|setting| format!("Input before {time} was read with {setting}.")),
                    );
                }
            }
            let amendment = Amendment {
                streams: StreamPattern { address, domain: None },
                settings: find_settings(&accepted).unwrap_or_default(),
            };
            // A profile of several addresses gets no copy that would equal it.
            if !amendment.settings.is_empty() || select_profile(&proposal.profiles, address, None).is_none() {
                amendment.apply_to_profiles(&mut proposal.profiles)?;
            }
            let runs = Vec::from_iter(self.runs.iter().filter(|run| is_selected(run.stream.exporter)));
            if let Some((name, _)) = select_profile(&proposal.profiles, address, None) {
                let name = name.clone();
                let profile = proposal.profiles.get_mut(&name).expect("the profile was just selected");
                comments.extend(self.propose_domains(&runs, findings, profile));
                proposal.comments.entry(name).or_default().extend(comments);
            }
        }
        Ok(proposal)
    }

    /// Declares the domains of `runs` if each is one stream that still exports. Returns a comment for each.
    fn propose_domains(&self, runs: &[&Run], findings: &[Finding], profile: &mut ExporterProfile) -> Vec<String> {
        let link_last_ms = self.runs.iter().map(|run| run.last_ms).max().unwrap_or(0);
        let mut domains = BTreeMap::<u32, Vec<&Run>>::new();
        runs.iter()
            .for_each(|run| domains.entry(run.stream.domain).or_default().push(run));
        domains.retain(|_, runs| runs.iter().any(|run| run.record_time_ms.is_some()));
        let (mut comments, mut proposed, mut is_plain) = (Vec::new(), BTreeSet::new(), true);
        for (domain, mut runs) in domains {
            runs.sort_by_key(|run| run.first_ms);
            let last = runs.iter().max_by_key(|run| run.last_ms).expect("a domain has a run");
            let is_silent =
                (findings.iter()).any(|finding| (finding.stream, finding.cause) == (last.stream, Cause::Silence));
            let is_current = link_last_ms <= last.last_ms + splitpath_record::BOUNDARY_TOLERANCE_MS
                && last.ending != Ending::Retired;
            let has_overlap = runs
                .windows(2)
                .any(|pair| pair[1].first_ms + MAX_REORDER_MS < pair[0].last_ms);
            proposed.extend((is_current || is_silent).then_some(domain));
            is_plain &= !has_overlap && (is_current || is_silent);
            let max_age_ms = runs.iter().map(|run| run.max_age_ms).max().unwrap_or(0);
            comments.push(format!(
                "Domain {domain}: messages from {} to {} in {} unbroken series{}; records were up to {} s old.",
                format_time(runs[0].first_ms),
                format_time(last.last_ms),
                runs.len(),
                if has_overlap { ", some at the same time" } else { "" },
                max_age_ms.div_ceil(1000)
            ));
        }
        // A profile with domains describes no others, and theirs must be one series each.
        if is_plain && profile.domains.is_empty() {
            profile.domains = proposed;
        }
        comments
    }

    /// Returns the retirements of the streams that `pattern` selects: at `time_ms`, or else at each one's last message.
    pub fn create_retirements(
        &self,
        pattern: StreamPattern,
        time_ms: Option<u64>,
        findings: &[Finding],
    ) -> Result<Vec<Retirement>> {
        let mut last_messages = self.list_last_messages(pattern);
        // Two routers can share a stream, and the silent one is meant.
        for finding in findings.iter().filter(|finding| finding.cause == Cause::Silence) {
            last_messages
                .entry(finding.stream)
                .and_modify(|last_ms| *last_ms = finding.export_time_ms.start);
        }
        let mut retirements = Vec::from_iter(last_messages.into_iter().map(|(stream, last_ms)| Retirement {
            time_ms: time_ms.unwrap_or(last_ms),
            address: stream.exporter,
            domain: Some(stream.domain),
        }));
        if retirements.is_empty() {
            let known = self.list_last_messages(StreamPattern::default()).into_keys().take(30);
            let known = Vec::from_iter(known.map(|stream| StreamPattern::from(stream).to_string()));
            let StreamPattern { address, domain } = pattern;
            retirements.extend(time_ms.map(|time_ms| Retirement {
                time_ms,
                address,
                domain,
            }));
            ensure!(
                time_ms.is_some(),
                "the link has no message of {pattern}, so give --at; its exporters are {known:?}"
            );
        }
        Ok(retirements)
    }
}
