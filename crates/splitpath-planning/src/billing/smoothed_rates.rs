//! Finds the exporters whose long records smooth the 5-minute rates, or whose uptimes shift them.

use anyhow::Result;
use splitpath_archive::proofs::LinksDocument;
use splitpath_proof::StreamPattern;
use splitpath_record::time::{INTERVAL_MS, format_time};
use splitpath_record::{Assumption, LinkSettings};

use super::period::BillingBasis;
use super::store::BillingStore;

/// The checkpoint of proofs that was read last, with its number. Most links share one.
pub(super) type ProofCache = Option<(u64, LinksDocument)>;

impl BillingStore<'_> {
    /// Names the first link of `basis` whose saved records have distorted its rates, whatever its profiles declare.
    pub(super) async fn describe_distorted_rates(
        self,
        basis: &BillingBasis,
        cache: &mut ProofCache,
    ) -> Result<Option<String>> {
        for link in basis.list_members() {
            let tap = self.state.streams.find_tap(link);
            let Some((tap, &number)) = tap.and_then(|tap| self.state.proof.link_checkpoints.get_key_value(&tap)) else {
                continue;
            };
            let (_, links) = match cache.take().filter(|(cached_number, _)| *cached_number == number) {
                Some(cached) => cache.insert(cached),
                None => cache.insert((number, self.archive.read_proof_links(self.state, number).await?)),
            };
            let member_ms = basis.find_member_ms(link);
            let distortion = links
                .get(tap)
                .and_then(|stored| stored.proof.find_distorted_rates(&member_ms));
            if let Some((value, stream, time_ms)) = distortion {
                let subject = match StreamPattern::from(stream).to_string().as_str() {
                    "" => "the input".to_owned(),
                    exporter => format!("exporter {exporter}"),
                };
                let cause = match value {
                    Assumption::LongRecord { seconds } => format!("records of at least {seconds} s, which smooths"),
                    _ => "uptimes without a boot time, which shifts".to_owned(),
                };
                let time = format_time(time_ms);
                return Ok(Some(format!(
                    "from {time} on, {subject} of link {link:?} has {cause} the 5-minute rates"
                )));
            }
        }
        Ok(None)
    }
}

/// Returns the note of a bill whose rates are smoothed or shifted by `cause`.
pub(super) fn format_rate_note(cause: String) -> String {
    format!("The billable rate can be too low or too high: {cause}.")
}

/// Names the first exporter of a link of `basis` whose declared active timeout exceeds an interval.
pub(super) fn describe_smoothed_rates(basis: &BillingBasis, settings: &LinkSettings) -> Option<String> {
    basis.list_members().into_iter().find_map(|link| {
        let profiles = &settings.exporters.get(link)?.profiles;
        let member_ms = basis.find_member_ms(link);
        let periods = (member_ms.ranges().iter()).flat_map(|time_ms| profiles.iter_periods(time_ms.clone()));
        periods.flat_map(|(_, profiles)| profiles).find_map(|(name, profile)| {
            let timeout_ms = profile
                .active_timeout_ms
                .filter(|&timeout_ms| timeout_ms > INTERVAL_MS)?;
            Some(format!(
                "exporter {name:?} of link {link:?} has an active timeout of {} s, which smooths the 5-minute rates",
                timeout_ms / 1000
            ))
        })
    })
}
