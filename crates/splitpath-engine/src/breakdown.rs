//! Answers a breakdown: plans the scans of the retained log, and collects the holders' samples. Any node serves it.

use crate::breakdown_protocol::{FetchSampledRecords, SampleKeys};
use crate::protocol::HolderPage;
use crate::services::Services;
use anyhow::{Result, ensure};
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use serde::{Deserialize, Serialize};
use splitpath_breakdown::{Breakdown, BreakdownOptions, BreakdownScope, KeySample, RecordSample, rank_servers};
use splitpath_control::ControlClient;
use splitpath_record::Attribution;
use splitpath_record::time::{HOUR_MS, INTERVAL_MS, align_down, format_time};
use splitpath_report::range::{
    QueryError, RangeParameters, TrafficOptions, TrafficQuery, TrafficReport, parse_utc_time,
};
use splitpath_runtime::{Request, Router, Rpc, WorkClass, define_rpc};
use splitpath_state::ClusterState;
use splitpath_state::processing::{BlockSelection, BlockStatuses, get_rules_at};
use splitpath_state::streams::COPY_COUNT;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;
use tokio::sync::Mutex;

/// Below the timeout of an HTTP request. It includes the wait for earlier breakdowns.
const QUERY_TIMEOUT: Duration = Duration::from_secs(110);
/// Flows that began less than this before the range are examined.
const MAX_FLOW_AGE_MS: u64 = 20 * 60_000;
const SELECTION_MS: u64 = INTERVAL_MS / 2;
const MAX_CONCURRENT_PAGE_COUNT: usize = 48;

/// Asks for a [`Breakdown`].
#[derive(Default, Serialize, Deserialize)]
pub struct BreakdownQuery {
    pub range: RangeParameters,
    pub options: BreakdownOptions,
}

define_rpc!(BreakdownQuery => Result<Breakdown, QueryError>, method = 370, lane = Bulk, access = Confidential);

impl BreakdownQuery {
    pub async fn send_to(&self, client: &ControlClient) -> Result<Breakdown> {
        splitpath_archive::find_responsive_node(client).await?;
        Ok(client.call_any(self, QUERY_TIMEOUT + Duration::from_secs(5)).await??)
    }
}

pub(crate) fn register_handler(services: Arc<Services>, router: &Router) {
    // The lock admits one breakdown at a time, which bounds their memory.
    let services = Arc::new(Mutex::new(services));
    router.register_handler(move |request: Request<BreakdownQuery>| {
        let services = services.clone();
        async move {
            let computation = async { compute_breakdown(&*services.lock().await, request.header).await };
            match tokio::time::timeout(QUERY_TIMEOUT, computation).await {
                Ok(Ok(breakdown)) => Ok(Ok(breakdown)),
                Ok(Err(error)) => error.downcast().map(Err),
                Err(_) => Ok(Err(QueryError(format!(
                    "the breakdown did not finish within {QUERY_TIMEOUT:?}; choose a shorter range, or check `splitpath status`"
                )))),
            }
        }
    });
}

/// Returns the published traffic of `range`, whose default is the last hour with records.
async fn fetch_traffic(
    services: &Services,
    mut range: RangeParameters,
    options: TrafficOptions,
) -> Result<TrafficReport> {
    ensure!(
        range.as_of.is_none(),
        QueryError("as_of is not supported, because a breakdown reads the current log".into())
    );
    if !range.has_calendar_period() && range.from.is_none() && range.to.is_none() {
        let day = services
            .archive
            .run_query(TrafficQuery {
                range: range.clone(),
                ..TrafficQuery::default()
            })
            .await?;
        ensure!(
            !day.range.versions.is_empty(),
            QueryError("no hour is published yet".into())
        );
        let end_ms = parse_utc_time(&day.range.to)?;
        range = range.with_bounds(end_ms - HOUR_MS..end_ms);
    }
    services.archive.run_query(TrafficQuery { range, options }).await
}

async fn compute_breakdown(
    services: &Arc<Services>,
    BreakdownQuery { range, options }: BreakdownQuery,
) -> Result<Breakdown> {
    let label = options.label.unwrap_or_else(|| "other".to_owned());
    let application = options.application;
    let filters = TrafficOptions {
        label: Some(label.clone()),
        application: application.clone(),
        ..Default::default()
    };
    let TrafficReport {
        total_bytes: report_bytes,
        range,
        ..
    } = fetch_traffic(services, range, filters).await?;
    let state = services.control.get_state();
    let range_ms = parse_utc_time(&range.from)?..parse_utc_time(&range.to)?;
    let settings = state.settings.join;
    let retained_from_ms = state
        .processing
        .get_joinable_from_ms_at(range_ms.end.saturating_sub(1))
        .next_multiple_of(INTERVAL_MS);
    let create_error = |cause: &str| QueryError(format!("the range from {} {cause}", range.format_period()));
    ensure!(
        range_ms.end - range_ms.start <= HOUR_MS,
        create_error("exceeds a breakdown's limit of one hour")
    );
    ensure!(range.unpublished_hours.is_empty(), create_error("is not published yet"));
    ensure!(
        range_ms.start >= retained_from_ms,
        create_error(&format!(
            "is past retention: it starts before the retained log, which starts at {}",
            format_time(retained_from_ms)
        ))
    );

    let max_gap_ms = settings.get_max_gap_ms();
    let scan_start_ms = align_down(range_ms.start - MAX_FLOW_AGE_MS - max_gap_ms, INTERVAL_MS).max(retained_from_ms);
    // A late join labels its flow for the whole hour.
    let scan_ms = scan_start_ms..range_ms.end.next_multiple_of(HOUR_MS) + settings.get_lookahead_ms();
    let rules = &state.processing.rules.schedule;
    let mut digests = BTreeMap::from([(0, get_rules_at(rules, scan_start_ms))]);
    let mut schedule = BTreeMap::new();
    digests.extend(rules.range(scan_ms.clone()));
    for (from_ms, digest) in digests {
        schedule.insert(
            from_ms,
            services.compile_rules(digest, state.processing.live.revision).await?,
        );
    }
    let labels = schedule.values().flat_map(|rules| rules.classes());
    let labels = BTreeSet::from_iter(labels.map(|class| class.label.as_str()));
    ensure!(
        report_bytes > 0 || labels.contains(label.as_str()),
        create_error(&format!("has no label {label:?}; its rules have {labels:?}"))
    );
    let sample = collect_sample(services, &state, range_ms.clone(), scan_ms)
        .await?
        .lock_owned()
        .await;
    let scope = BreakdownScope {
        label,
        application,
        range_ms,
        uncertain_until_ms: scan_start_ms + max_gap_ms,
        settings,
        schedule,
    };
    let rank = move || {
        let servers = rank_servers(&sample, &scope);
        Breakdown {
            label: scope.label,
            application: scope.application,
            report_bytes,
            servers,
            range,
        }
    };
    Ok(services.environment.run_blocking(WorkClass::Background, rank).await)
}

/// Samples the keys that have records in `range_ms`, and returns their records of `scan_ms`.
async fn collect_sample(
    services: &Services,
    state: &ClusterState,
    range_ms: Range<u64>,
    scan_ms: Range<u64>,
) -> Result<Arc<Mutex<RecordSample>>> {
    let hash_seed = state.settings.hash_seed;
    let prepare_request = |keys: &KeySample| {
        let threshold = keys.threshold;
        move |selection, _| SampleKeys {
            selection,
            hash_seed,
            threshold,
        }
    };
    let add_keys = |keys: &mut KeySample, page, _| {
        keys.merge(page);
        Ok(())
    };
    let keys = fold_pages(
        services,
        list_selections(state, range_ms.clone()),
        KeySample::default(),
        prepare_request,
        add_keys,
    );
    let mut keys = keys.await?.lock_owned().await;
    let create_sample = move || RecordSample::new(std::mem::take(&mut keys));
    let sample = services
        .environment
        .run_blocking(WorkClass::Background, create_sample)
        .await;
    let prepare_request = |sample: &RecordSample| {
        let key_hashes = sample.list_key_hashes();
        let range_ms = range_ms.clone();
        move |selection, attribution| FetchSampledRecords {
            selection,
            attribution,
            hash_seed,
            key_hashes: key_hashes.clone(),
            range_ms: range_ms.clone(),
        }
    };
    let add_records =
        |sample: &mut RecordSample, (), body: Bytes| sample.add_page(&body).map_err(anyhow::Error::from_boxed);
    fold_pages(
        services,
        list_selections(state, scan_ms),
        sample,
        prepare_request,
        add_records,
    )
    .await
}

/// Adds every page of `selections` to `accumulator`. Each request depends on the pages that were added before it.
async fn fold_pages<
    A: Send + 'static,
    T: Send + 'static,
    R: Rpc<Response = HolderPage<T>>,
    F: Fn(BlockSelection, Attribution) -> R,
>(
    services: &Services,
    selections: Vec<(BlockSelection, Attribution)>,
    accumulator: A,
    prepare_request: impl Fn(&A) -> F,
    add_page: fn(&mut A, T, Bytes) -> Result<()>,
) -> Result<Arc<Mutex<A>>> {
    let accumulator = &Arc::new(Mutex::new(accumulator));
    let prepare_request = &prepare_request;
    let read_selection = |(
        BlockSelection {
            stream,
            mut sequences,
            time_ms,
        },
        attribution,
    )| async move {
        // Consecutive selections prefer different copies, which spreads the scan over the holders.
        let copy_index = (time_ms.start / SELECTION_MS) as usize % COPY_COUNT;
        let state = services.control.get_state();
        let holder = state
            .streams
            .streams
            .get(&stream)
            .and_then(|stream| stream.eligible.iter().nth(copy_index).copied());
        while !sequences.is_empty() {
            let create_request = prepare_request(&*accumulator.lock().await);
            let select_batches = |sequences, _| {
                create_request(
                    BlockSelection {
                        stream,
                        sequences,
                        time_ms: time_ms.clone(),
                    },
                    attribution,
                )
            };
            let response = services
                .fetch_page(stream, sequences.clone(), holder.unwrap_or_default(), select_batches)
                .await;
            let Some((page, body)) = response else { break };
            sequences.take_before(page.end_sequence);
            let mut guard = accumulator.clone().lock_owned().await;
            services
                .environment
                .run_blocking(WorkClass::Background, move || add_page(&mut guard, page.content, body))
                .await?;
        }
        anyhow::Ok(())
    };
    stream::iter(selections)
        .map(read_selection)
        .buffer_unordered(MAX_CONCURRENT_PAGE_COUNT)
        .try_collect::<()>()
        .await?;
    Ok(accumulator.clone())
}

/// Returns the blocks of `time_ms` that the reports count. The order by time spreads concurrent requests over the
/// holders.
fn list_selections(state: &ClusterState, mut time_ms: Range<u64>) -> Vec<(BlockSelection, Attribution)> {
    let processing = &state.processing;
    let mut selections = Vec::new();
    while !time_ms.is_empty() {
        let start_ms = time_ms.start;
        time_ms.start = processing
            .get_status_end_ms(start_ms)
            .min(start_ms + SELECTION_MS)
            .min(time_ms.end);
        for (&stream, &batch_count) in &processing.planned_batch_counts {
            let needed = processing
                .live
                .find_restart_checkpoint(start_ms)
                .1
                .get_needed_sequences(stream)
                .take_before(batch_count);
            let [joined, _] = BlockStatuses::new(processing, None, stream, needed).select_joined(start_ms);
            for (attribution, sequences) in joined
                .into_iter()
                .filter(|_| state.streams.streams.contains_key(&stream))
            {
                let time_ms = start_ms..time_ms.start;
                selections.push((
                    BlockSelection {
                        stream,
                        sequences,
                        time_ms,
                    },
                    attribution,
                ));
            }
        }
    }
    selections
}
