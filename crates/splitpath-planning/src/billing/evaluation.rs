//! Computes the charges of periods from the archive.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::sync::Arc;

use anyhow::{Result, bail};
use parking_lot::Mutex;
use splitpath_archive::{HourChange, find_pending_times};
use splitpath_record::time::{HOUR_MS, format_time};
use splitpath_record::{ALL_TIME_MS, LinkSettings, SequenceSet, TapId};
use splitpath_report::range::{Coverage, PendingTimes, QueryError, SampleBatchQuery, SampleRow};

use super::bill::{IssuedBill, IssuedCharges, SampleChange};
use super::charges::{Charges, check_packet_counts, compute_charges};
use super::contract::Contract;
use super::period::{BillingBasis, BillingPeriod, clip_timelines, parse_month};
use super::smoothed_rates::{describe_smoothed_rates, format_rate_note};
use super::store::BillingStore;

/// One pass over a period reads about this many links. Their samples take 40 MB.
const BATCH_LINK_COUNT: usize = 64;
const MAX_CACHED_CHARGES_COUNT: usize = 8192;
const EARLIER_RULES_NOTE: &str = "An earlier release computed these charges, and missed some partial intervals.";
const PENDING_NOTE: &str =
    "Late records, a withdrawal or a move awaited their correction when these charges were computed.";

/// The charges of one basis, with their evidence.
pub(super) struct Evaluation {
    pub charges: Charges,
    pub samples: Vec<SampleRow>,
    pub coverage: Coverage,
    /// An error if `charges` must not be issued.
    pub framing_check: Result<(), QueryError>,
}

/// What a period costs with the latest data and terms.
#[derive(Clone)]
pub(super) struct LatestCharges {
    pub basis: BillingBasis,
    pub charges: Charges,
    /// A correction will change the period. `charges` are incomplete, but their samples are those of the versions.
    pub has_pending_changes: bool,
    /// `charges` follow the rules of 0.5.0, so their counts lack some partial intervals.
    has_omitted_marks: bool,
}

/// The inputs of the coverage that a [`BillingBasis`] lacks.
#[derive(Clone, Default)]
struct CoverageOptions {
    pending_ms: PendingTimes,
    has_legacy_rules: bool,
    imported_ms: Option<SequenceSet>,
}

/// Asks for the [`LatestCharges`] of one period.
#[derive(Clone, Copy)]
pub(super) struct ChargeRequest<'a> {
    pub link: &'a str,
    pub month: &'a str,
    pub contract: &'a Contract,
    /// The period's valid bill.
    pub bill: Option<&'a IssuedBill>,
    /// Replace the cluster's link settings.
    pub settings: Option<&'a Arc<LinkSettings>>,
}

/// The last charges that this node computed, by link and start of the period.
#[derive(Default)]
struct ChargeCache(Mutex<BTreeMap<(String, u64), (LatestCharges, ImportedTimes)>>);

/// For each member with inactive time, the billed intervals to which files or moves can have added records.
type ImportedTimes = Vec<SequenceSet>;

/// The changed hours, by the bounds of a range and the two publication numbers that were compared.
type HourChanges = BTreeMap<[u64; 4], Vec<Arc<HourChange>>>;

impl ChargeCache {
    fn find_charges(&self, basis: &BillingBasis, imported_ms: &ImportedTimes) -> Option<LatestCharges> {
        let entries = self.0.lock();
        let (latest, cached_ms) = entries.get(&(basis.link.clone(), basis.period_ms.start))?;
        (cached_ms == imported_ms).then(|| latest.clone())
    }

    fn insert_charges(&self, latest: &LatestCharges, imported_ms: ImportedTimes) {
        let mut entries = self.0.lock();
        if entries.len() >= MAX_CACHED_CHARGES_COUNT {
            entries.pop_first();
        }
        entries.insert(
            (latest.basis.link.clone(), latest.basis.period_ms.start),
            (latest.clone(), imported_ms),
        );
    }
}

impl LatestCharges {
    fn new(basis: BillingBasis, charges: Charges) -> Self {
        Self {
            basis,
            charges,
            has_pending_changes: false,
            has_omitted_marks: false,
        }
    }

    pub fn describe_gaps(&self) -> String {
        let segments = self.charges.segments.iter();
        format!(
            "unpublished hours: {}, partial intervals: {}, unmeasured intervals: {}{}{}",
            (self.basis.get_billed_ms().end - self.basis.published_until_ms).div_ceil(HOUR_MS),
            segments
                .clone()
                .map(|segment| segment.partial_sample_count)
                .sum::<u64>(),
            segments.map(|segment| segment.unmeasured_sample_count).sum::<u64>(),
            match self.has_omitted_marks {
                true => ", and the statement has partial intervals that bills count only after `nodes finish-upgrade`",
                false => "",
            },
            match self.has_pending_changes {
                true => ", and late records, a withdrawal or a move await their correction",
                false => "",
            }
        )
    }

    /// Like `into_pending`, but fails if no adjustment would show that the period of a complete `bill` is incomplete.
    pub fn compare_with_bill(self, bill: &IssuedBill) -> Result<Option<Self>, QueryError> {
        let issued = &bill.get_last_issue().charges;
        if issued.is_complete && !self.charges.is_complete && issued.total == self.charges.total {
            return Err(QueryError(format!(
                "bill {} was issued as complete, but its period is incomplete now ({}); the statement of that period \
                 has the causes",
                bill.number,
                self.describe_gaps()
            )));
        }
        self.into_pending(bill)
    }

    /// Returns these charges if their total differs from the issued one.
    pub fn into_pending(self, bill: &IssuedBill) -> Result<Option<Self>, QueryError> {
        let issued = &bill.get_last_issue().charges;
        if self.charges.currency != issued.currency {
            return Err(QueryError(format!(
                "the contract is now in {}, but bill {} is in {}: void it, and issue a new one",
                self.charges.currency, bill.number, issued.currency
            )));
        }
        Ok((self.charges.total != issued.total).then_some(self))
    }
}

impl BillingStore<'_> {
    pub(super) fn build_basis(
        self,
        link: &str,
        month: &str,
        contract: &Contract,
        settings: Option<&Arc<LinkSettings>>,
    ) -> Result<BillingBasis> {
        let period = BillingPeriod::new(parse_month(month)?, contract).ok_or_else(|| {
            QueryError(format!(
                "{link:?} has no contract in {month}: see `splitpath contracts`"
            ))
        })?;
        let mut context = self.archive.resolve_context(self.state, &period.to_range())?;
        if let Some(settings) = settings {
            context.links = settings.clone();
        }
        Ok(BillingBasis::new(link, period, &context)?)
    }

    /// Evaluates the latest data. Its charges are those that `compute_latest_charges` gives.
    pub(super) async fn evaluate_draft(self, basis: BillingBasis) -> Result<Evaluation> {
        let pending_ms = self.find_pending_times(&basis);
        let mut draft = self.evaluate_basis(basis.clone(), CoverageOptions::default()).await?;
        if let Some(charges) = self.compute_compatible_charges(&basis, &draft.charges).await? {
            draft.charges = charges;
        }
        if pending_ms.is_empty() {
            return Ok(draft);
        }
        let options = CoverageOptions {
            pending_ms,
            ..CoverageOptions::default()
        };
        let charges = Charges {
            is_complete: false,
            ..draft.charges
        };
        Ok(Evaluation {
            charges,
            ..self.evaluate_basis(basis, options).await?
        })
    }

    /// Returns the samples of `issue`, under the rules of the release that has computed them.
    pub(super) async fn reproduce_issue(self, issue: &IssuedCharges) -> Result<Evaluation> {
        let mut bases = vec![self.complete_basis(issue.basis.clone())];
        // Release 0.5.0 could issue charges that ignore a restore.
        if bases[0].has_restored_periods() {
            bases.push(bases[0].clone());
            bases[1].restored_periods = Some(BTreeMap::new());
        }
        // Up to 0.4.0, traffic above a capacity left its interval measured.
        if !issue.basis.links.capacities.is_empty() {
            let mut basis = bases[0].clone();
            basis.links.capacities.clear();
            bases.push(basis);
        }
        let mut mismatches = Vec::new();
        let mut variants = vec![(false, None), (true, None)];
        // Later files, moves and withdrawals can have changed which inactive time counts as imported.
        if !issue.basis.links.inactive_periods.is_empty() {
            variants.extend([0..0, ALL_TIME_MS].map(|time_ms| (false, Some(time_ms.into()))));
        }
        for (has_legacy_rules, imported_ms) in variants {
            for basis in &bases {
                let options = CoverageOptions {
                    has_legacy_rules,
                    imported_ms: imported_ms.clone(),
                    ..CoverageOptions::default()
                };
                let mut evaluation = self.evaluate_basis(basis.clone(), options).await?;
                if evaluation.charges.samples_digest != issue.charges.samples_digest {
                    mismatches.push((evaluation.charges.samples_digest, evaluation.coverage.notes));
                    continue;
                }
                let coverage = &mut evaluation.coverage;
                if let Some((_, notes)) = mismatches.first().filter(|_| imported_ms.is_none()) {
                    coverage.notes.clone_from(notes);
                    coverage.notes.push(EARLIER_RULES_NOTE.to_owned());
                }
                if evaluation.charges.is_complete && !issue.charges.is_complete {
                    coverage.is_complete = false;
                    (coverage.notes).extend(mismatches.is_empty().then(|| PENDING_NOTE.to_owned()));
                }
                return Ok(evaluation);
            }
        }
        bail!(
            "the issued samples have digest {}, expected {}",
            mismatches[0].0,
            issue.charges.samples_digest
        )
    }

    async fn evaluate_basis(self, basis: BillingBasis, options: CoverageOptions) -> Result<Evaluation> {
        let settings = self.archive.find_links(self.state, basis.links.version);
        let cause = settings.and_then(|settings| describe_smoothed_rates(&basis, &settings));
        let mut evaluations = self
            .evaluate_batch(vec![basis], options, |_, evaluation| evaluation)
            .await?;
        let mut evaluation = evaluations.remove(0)?;
        (evaluation.coverage.notes).extend(cause.map(format_rate_note));
        Ok(evaluation)
    }

    /// Adds the restored periods, which a stored bill has only in the version of its link settings.
    fn complete_basis(self, mut basis: BillingBasis) -> BillingBasis {
        if basis.restored_periods.is_none() {
            let periods = self.archive.find_restored_periods(self.state, basis.links.version);
            basis.restored_periods = Some(clip_timelines(&periods, &basis.list_members(), &basis.get_billed_ms()));
        }
        basis
    }

    /// Returns the pending time in which a link belongs to `basis`, and has terms.
    fn find_pending_times(self, basis: &BillingBasis) -> PendingTimes {
        let mut times = find_pending_times(self.state, basis.get_billed_ms().start..basis.published_until_ms);
        times.retain(|tap, pending_ms| {
            let name = &self.state.streams.taps[tap].name;
            !pending_ms.is_disjoint(&basis.find_member_ms(name))
        });
        times
    }

    fn find_imported_times(self, basis: &BillingBasis) -> ImportedTimes {
        let streams = &self.state.streams;
        let taps = (basis.links.inactive_periods.keys()).filter_map(|name| streams.find_tap(name));
        taps.map(|tap| (streams.taps[&tap].find_imported_ms()).intersection(&basis.get_billed_ms().into()))
            .collect()
    }

    /// Before `finish-upgrade`, a node of 0.5.0 must be able to reproduce each bill. Returns the charges under its rules,
    /// as incomplete ones, if they have other samples than `charges`.
    async fn compute_compatible_charges(self, basis: &BillingBasis, charges: &Charges) -> Result<Option<Charges>> {
        let links = &basis.links;
        // The rules differ only in partial intervals of outages and of inactive time.
        if self.state.cluster_version >= 6
            || charges.is_complete
            || links.outages.is_empty() && links.inactive_periods.is_empty()
        {
            return Ok(None);
        }
        let options = CoverageOptions {
            has_legacy_rules: true,
            ..CoverageOptions::default()
        };
        let evaluations = self.evaluate_batch(vec![basis.clone()], options, |_, evaluation| evaluation.charges);
        let legacy = evaluations.await?.remove(0).ok();
        let legacy = legacy.filter(|legacy| legacy.samples_digest != charges.samples_digest);
        Ok(legacy.map(|legacy| Charges {
            is_complete: false,
            ..legacy
        }))
    }

    /// Evaluates `bases`, which have the same range and versions, in one pass over their hours.
    async fn evaluate_batch<T: Send + 'static>(
        self,
        bases: Vec<BillingBasis>,
        options: CoverageOptions,
        convert_evaluation: fn(BillingBasis, Evaluation) -> T,
    ) -> Result<Vec<Result<T, QueryError>>> {
        let query = SampleBatchQuery {
            range: bases[0].to_range(),
            published_until_ms: bases[0].published_until_ms,
            selections: bases
                .iter()
                .map(|basis| (basis.link.clone(), basis.to_link_settings()))
                .collect(),
            pending_ms: options.pending_ms,
            has_legacy_rules: options.has_legacy_rules,
            imported_ms: options.imported_ms,
        };
        let sample_sets = self.archive.aggregate_range(query).await?;
        let evaluations = bases.into_iter().zip(sample_sets).map(move |(basis, sample_set)| {
            let (charges, samples) = compute_charges(&basis, &sample_set)?;
            let framing_check = check_packet_counts(&basis, &sample_set);
            Ok(convert_evaluation(
                basis,
                Evaluation {
                    charges,
                    samples,
                    coverage: sample_set.coverage,
                    framing_check,
                },
            ))
        });
        Ok(self.archive.run_blocking(|| evaluations.collect()).await)
    }

    /// Answers each of `requests`, and reads samples only where they have changed since the charges were issued or last
    /// computed. An inner error says why that period cannot be billed.
    pub(super) async fn compute_latest_charges(
        self,
        requests: &[ChargeRequest<'_>],
    ) -> Result<Vec<Result<LatestCharges, QueryError>>> {
        let cache = self.archive.get_cache::<ChargeCache>();
        let mut hour_changes = HourChanges::new();
        let mut results = BTreeMap::new();
        let mut batches = BTreeMap::<_, Vec<_>>::new();
        for (index, request) in requests.iter().enumerate() {
            tokio::task::consume_budget().await;
            let basis = match separate_query_error(self.build_basis(
                request.link,
                request.month,
                request.contract,
                request.settings,
            ))? {
                Ok(basis) => basis,
                Err(mut error) => {
                    if let Some(bill) = request.bill {
                        error.0 += &format!("; void bill {} if it is no longer owed", bill.number);
                    }
                    results.insert(index, Err(error));
                    continue;
                }
            };
            let issued = request.bill.and_then(|bill| self.find_reusable_charges(bill, &basis));
            let candidates = [cache.find_charges(&basis, &self.find_imported_times(&basis)), issued]
                .into_iter()
                .flatten();
            let known = candidates
                .filter(|known| known.basis.has_same_settings(&basis) && known.basis.as_of <= basis.as_of)
                .max_by_key(|known| known.basis.as_of);
            match known {
                Some(known)
                    if self
                        .has_same_samples(&basis, known.basis.as_of, &mut hour_changes)
                        .await? =>
                {
                    let charges = Charges {
                        as_of: basis.as_of,
                        ..known.charges
                    };
                    results.insert(index, Ok(LatestCharges::new(basis, charges)));
                }
                _ => {
                    let time_ms = basis.get_billed_ms();
                    let key = (time_ms.start, time_ms.end, basis.time_zone.clone());
                    batches.entry(key).or_default().push((index, basis));
                }
            }
        }

        for mut remaining in batches.into_values() {
            while !remaining.is_empty() {
                let mut link_count = 0;
                let batch = remaining.extract_if(.., |(_, basis)| {
                    let has_space = link_count < BATCH_LINK_COUNT;
                    link_count += basis.list_members().len();
                    has_space
                });
                let (indexes, bases): (Vec<_>, _) = batch.unzip();
                let keep_charges =
                    |basis,
                     Evaluation {
                         charges, framing_check, ..
                     }| framing_check.map(|()| LatestCharges::new(basis, charges));
                let batch_results = self
                    .evaluate_batch(bases, CoverageOptions::default(), keep_charges)
                    .await?;
                let batch_results: Vec<_> = batch_results.into_iter().map(Result::flatten).collect();
                batch_results
                    .iter()
                    .flatten()
                    .for_each(|latest| cache.insert_charges(latest, self.find_imported_times(&latest.basis)));
                results.extend(indexes.into_iter().zip(batch_results));
            }
        }
        // No cached value has this input.
        for latest in results.values_mut().flatten() {
            if let Some(charges) = self.compute_compatible_charges(&latest.basis, &latest.charges).await? {
                (latest.charges, latest.has_omitted_marks) = (charges, true);
            }
            latest.has_pending_changes = !self.find_pending_times(&latest.basis).is_empty();
            latest.charges.is_complete &= !latest.has_pending_changes;
        }
        Ok(results.into_values().collect())
    }

    /// Returns the last charges of `bill`, unless this release can compute others from the same settings and samples.
    fn find_reusable_charges(self, bill: &IssuedBill, basis: &BillingBasis) -> Option<LatestCharges> {
        let IssuedCharges {
            basis: issued_basis,
            charges,
            ..
        } = bill.get_last_issue();
        // Release 0.2.0 also divided a period at changes that have no price.
        let is_reusable = charges.segments.len() == basis.list_segments().len()
            // See `reproduce_issue`.
            && !basis.has_restored_periods()
            && basis.links.outages.is_empty()
            && basis.links.inactive_periods.is_empty()
            // The cause can have been a pending correction.
            && charges.is_complete;
        is_reusable.then(|| LatestCharges::new(self.complete_basis(issued_basis.clone()), charges.clone()))
    }

    /// Whether the links of `basis` had the same samples as of publication `old_as_of`.
    async fn has_same_samples(self, basis: &BillingBasis, old_as_of: u64, known: &mut HourChanges) -> Result<bool> {
        let time_ms = basis.get_billed_ms();
        let changes = match known.entry([time_ms.start, time_ms.end, old_as_of, basis.as_of]) {
            Entry::Occupied(entry) => entry.into_mut(),
            Entry::Vacant(entry) => {
                entry.insert(self.archive.list_hour_changes(time_ms, old_as_of, basis.as_of).await?)
            }
        };
        let taps = self.find_member_taps(basis);
        Ok(!changes
            .iter()
            .any(|change| taps.keys().any(|tap| change.taps.contains(tap))))
    }

    /// Returns the runs of hours in which the samples of `basis` have changed since publication `old_as_of`.
    pub(super) async fn list_sample_changes(self, basis: &BillingBasis, old_as_of: u64) -> Result<Vec<SampleChange>> {
        let taps = self.find_member_taps(basis);
        let mut runs = Vec::<SampleChange>::new();
        for change in self
            .archive
            .list_hour_changes(basis.get_billed_ms(), old_as_of, basis.as_of)
            .await?
        {
            let links: Vec<_> = change.taps.iter().filter_map(|tap| taps.get(tap).cloned()).collect();
            let [from, to] = [change.hour_start_ms, change.hour_start_ms + HOUR_MS].map(format_time);
            let reason = change.format_reason(|tap| taps.contains_key(tap));
            match runs.last_mut() {
                _ if links.is_empty() => {}
                Some(last) if (&last.to, &last.links, &last.reason) == (&from, &links, &reason) => last.to = to,
                _ => runs.push(SampleChange {
                    from,
                    to,
                    links,
                    reason,
                }),
            }
        }
        Ok(runs)
    }

    fn find_member_taps(self, basis: &BillingBasis) -> BTreeMap<TapId, String> {
        let members = basis.list_members();
        let taps = self
            .state
            .streams
            .taps
            .iter()
            .filter(|(_, tap)| members.contains(tap.name.as_str()));
        taps.map(|(&id, tap)| (id, tap.name.clone())).collect()
    }
}

/// Separates the error of an invalid request, which no other node would answer either.
pub(crate) fn separate_query_error<T>(result: Result<T>) -> Result<Result<T, QueryError>> {
    result.map(Ok).or_else(|error| error.downcast().map(Err))
}
