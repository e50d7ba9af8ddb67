//! Sends a live tap's polls of the interface counters to the cluster.

use futures::StreamExt;
use futures::channel::mpsc::UnboundedReceiver;
use splitpath_control::ControlClient;
use splitpath_engine::{COUNTERS_TIMEOUT, MAX_COUNTER_HOUR_COUNT, ReportPolls};
use splitpath_record::time::HOUR_MS;
use splitpath_snmp::{LinkPoll, Poller};
use std::cell::RefCell;
use std::collections::BTreeMap;
use std::convert::Infallible;
use std::time::Duration;

/// A new leader has all samples again after this time.
const REPORT_INTERVAL: Duration = Duration::from_secs(10);

/// The samples that no published version has yet, by link.
type Reports = RefCell<BTreeMap<String, ReportPolls>>;

fn add_polls(reports: &Reports, polls: Vec<LinkPoll>) {
    for LinkPoll { link, sample, failure } in polls {
        let mut reports = reports.borrow_mut();
        let report = reports.entry(link.clone()).or_default();
        if let Some(cause) = failure.as_ref().filter(|_| failure != report.failure) {
            tracing::warn!("cannot poll the counters of link {link:?}: {cause}");
        }
        (report.link, report.failure) = (link, failure);
        if let Some((start_ms, sample)) = sample {
            let max_age_ms = (MAX_COUNTER_HOUR_COUNT as u64 - 1) * HOUR_MS;
            report
                .samples
                .retain(|&other_ms, _| (start_ms - max_age_ms..start_ms).contains(&other_ms));
            report.samples.insert(start_ms, sample);
        }
    }
}

async fn send_reports(client: &ControlClient, reports: &Reports) {
    let sent_reports = reports.borrow().clone();
    for (link, sent) in sent_reports {
        match client.call_any(&sent, COUNTERS_TIMEOUT).await {
            Ok(Ok(published_until_ms)) => {
                if let Some(report) = reports.borrow_mut().get_mut(&link) {
                    (report.samples)
                        .retain(|start_ms, _| *start_ms >= published_until_ms || !sent.samples.contains_key(start_ms));
                }
            }
            Ok(Err(rejection)) => tracing::warn!("the cluster refuses the counters of link {link:?}: {rejection}"),
            Err(error) => tracing::debug!("cannot send the counters of link {link:?}: {error}"),
        }
    }
}

/// Runs the latest of `pollers`, if that is one.
pub async fn run_pollers(mut pollers: UnboundedReceiver<Option<(ControlClient, Poller)>>) -> Infallible {
    let (mut current, reports) = (None, Reports::default());
    loop {
        // The samples stay for a new leader. A failure may be that of a link which the next poller lacks.
        reports.borrow_mut().retain(|_, report| {
            report.failure = None;
            !report.samples.is_empty()
        });
        let run_current = async {
            match current {
                Some((client, poller)) => run_poller(&client, poller, &reports).await,
                None => std::future::pending().await,
            }
        };
        current = tokio::select! {
            never = run_current => return never,
            Some(next) = pollers.next() => next,
        };
    }
}

/// A slow cluster delays no poll.
async fn run_poller(client: &ControlClient, mut poller: Poller, reports: &Reports) -> Infallible {
    let has_polls = tokio::sync::Notify::new();
    let get_time_ms = || client.environment().host.get_wall_time_ms();
    let poll_routers = async {
        let mut polls = poller.check_routers(&get_time_ms).await;
        loop {
            add_polls(reports, polls);
            has_polls.notify_one();
            polls = poller.poll_next_boundary(&get_time_ms).await;
        }
    };
    let report_polls = async {
        loop {
            _ = tokio::time::timeout(REPORT_INTERVAL, has_polls.notified()).await;
            send_reports(client, reports).await;
        }
    };
    tokio::select! {
        never = poll_routers => never,
        never = report_polls => never,
    }
}
