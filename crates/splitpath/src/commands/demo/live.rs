//! The demo's present: a live tap on each link, which receives synthetic records in real time.

use anyhow::Result;
use futures::future::join_all;
use splitpath_deployment::local::LocalCluster;
use splitpath_generator::{LiveRows, Trace, TraceSettings};
use splitpath_record::time::{DAY_MS, HOUR_MS, INTERVAL_MS, align_down};
use std::convert::Infallible;
use std::time::Duration;
use tokio::io::AsyncWriteExt;
use tokio::process::ChildStdin;

/// Fills the live page's default range.
const BACKFILL_MS: u64 = 8 * INTERVAL_MS;
/// The trace starts this much earlier, so that its long connections are already open.
const WARM_UP_MS: u64 = 2 * HOUR_MS;
const DURATION_MS: u64 = 30 * DAY_MS;
/// The trace's export timeout of 60 s, and a margin.
const MAX_DELAY_MS: u64 = 90_000;
const EXPORT_INTERVAL: Duration = Duration::from_secs(1);
/// A minute has this many times more connections than one of the demo's day, so that its rate is as smooth.
const FLOW_FACTOR: u16 = 5;

/// Returns a trace of the present with the services and the load of `day`, unless the clock is not past that day.
pub fn create_trace(day: &Trace, now_ms: u64) -> Result<Option<Trace>> {
    let start_ms = align_down(now_ms, HOUR_MS).saturating_sub(WARM_UP_MS);
    let settings = day.settings();
    let create_settings = || TraceSettings {
        start_ms,
        duration_ms: DURATION_MS,
        flows_per_second: settings.flows_per_second * f64::from(FLOW_FACTOR),
        flow_weight: (settings.flow_weight).and_then(|weight| std::num::NonZero::new(weight.get() / FLOW_FACTOR)),
        site_bypass_share: 0.0,
        site_bypass_period_ms: None,
        ..settings.clone()
    };
    (start_ms > day.get_final_watermark_ms())
        .then(|| Trace::new(create_settings()))
        .transpose()
}

/// The input of each tap, and its next records.
#[derive(Default)]
pub struct LiveTaps<'a>(Vec<(ChildStdin, LiveRows<'a>)>);

impl<'a> LiveTaps<'a> {
    /// Sends the time before `now_ms` as files, and starts the taps.
    pub async fn start_taps(cluster: &mut LocalCluster<'_>, trace: &'a Trace, now_ms: u64) -> Result<Self> {
        let directory = cluster.layout.directory.join("trace");
        let mut sources = Vec::new();
        let mut file_taps = Vec::new();
        for (index, name) in trace.tap_names().iter().enumerate() {
            let mut rows = LiveRows::new(trace, index, align_down(now_ms, INTERVAL_MS) - BACKFILL_MS);
            let path = directory.join(format!("{name}.recent.csv"));
            std::fs::write(
                &path,
                [LiveRows::HEADER.as_bytes(), &rows.take_rows_before(now_ms)].concat(),
            )?;
            file_taps.push((
                name.clone(),
                vec![format!("--until={}", now_ms - MAX_DELAY_MS).into(), path.into()],
            ));
            sources.push(rows);
        }
        cluster.run_taps(&file_taps).await?;
        let start_tap = |(name, rows): (&String, _)| {
            let spool_directory = directory.join(format!("{name}.spool"));
            let max_delay = format!("--max-delay={MAX_DELAY_MS}ms");
            let arguments = [
                "--log=warn".into(),
                max_delay.into(),
                "--spool-dir".into(),
                spool_directory.into(),
            ];
            Ok((cluster.start_piped_tap(name, &arguments)?, rows))
        };
        (trace
            .tap_names()
            .iter()
            .zip(sources)
            .map(start_tap)
            .collect::<Result<_>>())
        .map(Self)
    }

    /// Feeds the taps for ever. One that has been stopped stays so, as the live page then shows.
    pub async fn send_records(&mut self, get_time_ms: impl Fn() -> u64) -> Infallible {
        let feed_tap = async |(input, rows): &mut (ChildStdin, LiveRows)| -> Result<Infallible> {
            input.write_all(LiveRows::HEADER.as_bytes()).await?;
            loop {
                input.write_all(&rows.take_rows_before(get_time_ms())).await?;
                tokio::time::sleep(EXPORT_INTERVAL).await;
            }
        };
        for Err(error) in join_all(self.0.iter_mut().map(feed_tap)).await {
            tracing::warn!("a live tap has ended: {error:#}");
        }
        std::future::pending().await
    }
}
