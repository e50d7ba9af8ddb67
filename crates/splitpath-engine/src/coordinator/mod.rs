//! The coordinator role, which runs on the Raft leader. It keeps nothing that a new leader cannot rebuild.

pub(crate) mod benchmark;
mod capacity;
mod clock;
mod clock_offsets;
mod corrections;
mod derived_marks;
mod digest_secret;
mod early_sum;
mod early_version;
mod hour_builder;
mod interface_counters;
mod inventories;
mod label_cache;
mod late_arrival;
mod legacy_defects;
mod legacy_losses;
mod losses;
mod minute_cache;
pub(crate) mod moves;
mod open_sums;
mod overload;
mod planner;
mod polling;
mod prefetch_pace;
pub(crate) mod proof;
mod provisional;
mod publication_lock;
mod publication_plan;
mod publisher;
mod reads;
mod reduction;
mod refusals;
mod replayed_hours;
mod scheduler;
mod slow_owners;
mod slowdowns;
mod status;
mod steps;
mod sums;
mod tap_loads;
mod throttle;
pub(crate) mod withdrawal;

use crate::exporters::GetLinkProof;
use crate::protocol::{AnnounceTotals, ListCopies};
use crate::provisional::GetProvisionalTraffic;
use crate::rules::{ExtendDryRun, GetDryRun};
use crate::services::Services;
use crate::status::GetStatus;
use futures::future::{join, join3, join5};
use inventories::Inventories;
use splitpath_join::ClockOffset;
use splitpath_runtime::{Request, Router};
use std::sync::Arc;
use tokio::sync::{Mutex, watch};

struct Coordinator {
    services: Arc<Services>,
    inventories: watch::Sender<Inventories>,
    /// Held from preparing a sum or a publication to committing it, so that frequent ones do not keep invalidating a
    /// long one.
    publication_lock: Mutex<()>,
    /// Held in the same way for new versions of published hours, and taken first. A long correction stages those under
    /// this lock alone, so that further hours can close.
    published_hours_lock: Mutex<()>,
    refusals: parking_lot::Mutex<refusals::RefusalDetector>,
    label_cache: label_cache::LabelCache,
    /// The time of the last [`ExtendDryRun`].
    dry_run_read_at: parking_lot::Mutex<Option<tokio::time::Instant>>,
    minute_cache: minute_cache::MinuteCache,
    early_sum: parking_lot::Mutex<early_sum::EarlySum>,
    proofs: proof::ProofChannels,
    clock: parking_lot::Mutex<Option<splitpath_control::ClusterClock>>,
    counter_status: parking_lot::Mutex<interface_counters::CounterStatus>,
    owner_clock_offsets: parking_lot::Mutex<Vec<ClockOffset>>,
}

/// Registers the coordinator's handlers, and returns the task that runs it whenever this node is the leader.
pub(crate) fn start_coordinator(services: Arc<Services>, router: &Router) -> impl Future<Output = ()> + use<> {
    let coordinator = Arc::new(Coordinator {
        services,
        inventories: watch::Sender::default(),
        publication_lock: Mutex::new(()),
        published_hours_lock: Mutex::new(()),
        refusals: refusals::RefusalDetector::new(tokio::time::Instant::now()).into(),
        label_cache: Default::default(),
        dry_run_read_at: Default::default(),
        minute_cache: Default::default(),
        early_sum: Default::default(),
        proofs: Default::default(),
        clock: Default::default(),
        counter_status: Default::default(),
        owner_clock_offsets: Default::default(),
    });
    clock_offsets::register_handler(coordinator.services.clone(), router);
    scheduler::log_retention::register_handler(&coordinator.services, router);
    reduction::register_handler(coordinator.services.clone(), router);
    withdrawal::register_handlers(&coordinator, router);
    moves::register_handlers(&coordinator, router);
    interface_counters::register_handlers(&coordinator, router);
    let handle = coordinator.clone();
    router.register_handler(move |request: Request<GetDryRun>| handle.clone().get_dry_run(request.header));
    let handle = coordinator.clone();
    router.register_handler(move |_: Request<ExtendDryRun>| {
        *handle.dry_run_read_at.lock() = Some(tokio::time::Instant::now());
        std::future::ready(Ok(()))
    });
    let handle = coordinator.clone();
    router.register_body_handler(move |request: Request<GetProvisionalTraffic>| {
        handle.clone().serve_provisional_traffic(request.header)
    });
    let handle = coordinator.clone();
    router.register_handler(move |request: Request<GetStatus>| handle.clone().serve_status(request.header));
    let handle = coordinator.clone();
    router.register_handler(move |request: Request<ListCopies>| std::future::ready(handle.list_copies(request.header)));
    let handle = coordinator.clone();
    router.register_handler(move |request: Request<AnnounceTotals>| {
        handle.accept_early_totals(request.header);
        std::future::ready(Ok(()))
    });
    let handle = coordinator.clone();
    router.register_handler(move |request: Request<GetLinkProof>| handle.clone().serve_link_proof(request.header));
    let handle = coordinator.clone();
    router.register_handler(move |_: Request<splitpath_archive::PlanLateBatches>| handle.clone().plan_late_batches());
    let handle = coordinator.clone();
    router.register_handler(move |request: Request<crate::GetOptionMappings>| {
        handle.clone().serve_option_mappings(request)
    });
    async move {
        let control = &coordinator.services.control;
        control.wait_until_ready().await;
        control
            .run_while_leader(|| coordinator.clone().coordinate_tracks())
            .await;
    }
}

impl Coordinator {
    /// Starts again after a loss, because a planner would otherwise wait for batches that no release can name.
    async fn coordinate_tracks(self: Arc<Self>) {
        loop {
            self.inventories.send_replace(Inventories::default());
            self.minute_cache.lock().clear();
            tokio::select! {
                biased;
                () = self.poll_nodes() => {}
                () = self.advance_tracks() => return,
            }
        }
    }

    async fn advance_tracks(self: &Arc<Self>) {
        self.refresh_clock().await;
        // Before the first step, so that the owners of a new cluster do not have to start again.
        self.create_digest_secret().await;
        let tracks = self.services.run_for_live_track(|revision| {
            let coordinator = self.clone();
            async move {
                join(coordinator.plan_track(revision), coordinator.publish_track(revision)).await;
            }
        });
        join5(
            tracks,
            join(self.run_scheduler(), self.create_digest_secret_after_upgrade()),
            join3(
                self.drive_corrections(),
                self.report_archived_losses(),
                self.follow_counter_checks(),
            ),
            join3(self.publish_losses(), self.track_proofs(), self.publish_derived_marks()),
            join3(self.track_tap_loads(), self.track_clock_offsets(), self.follow_clock()),
        )
        .await;
    }
}
