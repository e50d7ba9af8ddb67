//! Finds the exporters whose declared active timeout smooths the 5-minute rates, and so lowers a billed percentile.

use splitpath_record::LinkSettings;
use splitpath_record::time::INTERVAL_MS;

use super::period::BillingBasis;

/// Names the first such exporter of a link of `basis`, if there is one.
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
