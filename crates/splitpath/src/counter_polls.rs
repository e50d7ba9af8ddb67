//! Sends a live tap's polls of the interface counters to the cluster.

use futures::StreamExt;
use futures::channel::mpsc::UnboundedReceiver;
use splitpath_control::ControlClient;
use splitpath_engine::{COUNTERS_TIMEOUT, MAX_COUNTER_HOUR_COUNT, ReportPolls};
use splitpath_record::SequenceSet;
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

/// The time of renamed interfaces that is not marked yet, by link.
type UnsavedMarks = RefCell<BTreeMap<String, SequenceSet>>;

fn add_polls(reports: &Reports, marks: &UnsavedMarks, polls: Vec<LinkPoll>) {
    for LinkPoll {
        link,
        sample,
        failure,
        renamed_ms,
    } in polls
    {
        if let Some(time_ms) = renamed_ms {
            marks
                .borrow_mut()
                .entry(link.clone())
                .or_default()
                .insert_range(time_ms);
        }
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

async fn send_marks(client: &ControlClient, marks: &UnsavedMarks) {
    let sent_marks = marks.borrow().clone();
    for (link, sent_ms) in sent_marks {
        let result = tokio::time::timeout(
            COUNTERS_TIMEOUT,
            splitpath_tap::save_marks(client, &link, sent_ms.clone()),
        )
        .await;
        match result.unwrap_or_else(|elapsed| Err(elapsed.into())) {
            Ok(()) => marks.borrow_mut().retain(|other, time_ms| {
                if *other == link {
                    *time_ms = time_ms.difference(&sent_ms);
                }
                !time_ms.is_empty()
            }),
            Err(error) => tracing::warn!("cannot mark the renamed interface of link {link:?} yet: {error:#}"),
        }
    }
}

/// Runs the latest of `pollers`, if that is one.
pub async fn run_pollers(mut pollers: UnboundedReceiver<Option<(ControlClient, Poller)>>) -> Infallible {
    let mut current: Option<(ControlClient, Poller)> = None;
    let (reports, marks) = (Reports::default(), UnsavedMarks::default());
    loop {
        // The samples stay for a new leader. A failure may be that of a link which the next poller lacks.
        reports.borrow_mut().retain(|_, report| {
            report.failure = None;
            !report.samples.is_empty()
        });
        let run_current = async {
            match &mut current {
                Some((client, poller)) => run_poller(client, poller, &reports, &marks).await,
                None => std::future::pending().await,
            }
        };
        let mut next = tokio::select! {
            never = run_current => return never,
            Some(next) = pollers.next() => next,
        };
        if let (Some((_, poller)), Some((_, previous))) = (&mut next, &current) {
            poller.inherit_names(previous);
        }
        current = next;
    }
}

/// A slow cluster delays no poll.
async fn run_poller(
    client: &ControlClient,
    poller: &mut Poller,
    reports: &Reports,
    marks: &UnsavedMarks,
) -> Infallible {
    let has_polls = tokio::sync::Notify::new();
    let get_time_ms = || client.environment().host.get_wall_time_ms();
    let poll_routers = async {
        let mut polls = poller.check_routers(&get_time_ms).await;
        loop {
            add_polls(reports, marks, polls);
            has_polls.notify_one();
            polls = poller.poll_next_boundary(&get_time_ms).await;
        }
    };
    let report_polls = async {
        loop {
            _ = tokio::time::timeout(REPORT_INTERVAL, has_polls.notified()).await;
            send_reports(client, reports).await;
            send_marks(client, marks).await;
        }
    };
    tokio::select! {
        never = poll_routers => never,
        never = report_polls => never,
    }
}
