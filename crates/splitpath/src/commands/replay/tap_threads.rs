//! Runs the taps of a replay in this process.
//!
//! The taps of a thread share its connections, and a tap reuses the memory of those that have finished.

use crate::commands::tap;
use anyhow::{Context, Result};
use clap::Parser;
use futures::future::try_join_all;
use splitpath_control::ControlClient;
use splitpath_deployment::client::connect_client;
use splitpath_deployment::local::{Layout, format_node_name};
use splitpath_deployment::progress::Progress;
use splitpath_tap::{TapEvent, TapObserver};
use std::collections::BTreeMap;
use std::ffi::OsString;
use std::path::PathBuf;
use std::sync::{Arc, Mutex};
use tokio::sync::oneshot;

#[derive(Parser)]
struct TapCommand {
    #[command(flatten)]
    arguments: tap::Arguments,
}

struct TapQueue {
    client_path: PathBuf,
    /// The index, name and command line of each tap that has not started.
    waiting_taps: Mutex<std::vec::IntoIter<(usize, String, Vec<OsString>)>>,
    /// The completed fraction of each tap.
    fractions: Mutex<Vec<f64>>,
    progress: Progress,
}

impl TapQueue {
    fn create_observer(self: Arc<Self>, tap_index: usize) -> TapObserver {
        Arc::new(move |event| {
            if let TapEvent::BatchSaved {
                completed_fraction: Some(fraction),
                ..
            } = event
            {
                let mut fractions = self.fractions.lock().expect("no holder of the lock panics");
                fractions[tap_index] = fraction;
                (self.progress).set_fraction(fractions.iter().sum::<f64>() / fractions.len() as f64);
            }
        })
    }

    /// Runs one tap after another.
    async fn run_waiting_taps(self: &Arc<Self>, client: &ControlClient) -> Result<()> {
        let take_tap = || self.waiting_taps.lock().expect("no holder of the lock panics").next();
        while let Some((index, name, command_line)) = take_tap() {
            let TapCommand { arguments } = TapCommand::try_parse_from(command_line)?;
            tap::run_with_client(client.for_tap(&name), &arguments, &|| {
                self.clone().create_observer(index)
            })
            .await
            .with_context(|| format!("tap {name:?} failed"))?;
        }
        Ok(())
    }

    /// Runs `tap_count` taps at a time on a new thread, which ends early if the returned future is dropped.
    async fn run_on_thread(self: Arc<Self>, tap_count: usize) -> Result<()> {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        let (mut sender, receiver) = oneshot::channel();
        std::thread::Builder::new().name("taps".into()).spawn(move || {
            let run_taps = async {
                let client = connect_client(&self.client_path)?.with_tap_proxy();
                try_join_all((0..tap_count).map(|_| self.run_waiting_taps(&client))).await
            };
            let result = runtime.block_on(async {
                tokio::select! {
                    result = run_taps => result.map(drop),
                    () = sender.closed() => Ok(()),
                }
            });
            drop(self);
            runtime.shutdown_background();
            _ = sender.send(result);
        })?;
        receiver.await.context("a tap has panicked")?
    }
}

pub fn get_core_count() -> usize {
    std::thread::available_parallelism().map_or(1, usize::from)
}

/// Runs `splitpath tap` for each name and arguments of `taps`, and returns once all have saved their input.
pub async fn run_taps(
    layout: &Layout,
    node_count: u16,
    taps: BTreeMap<String, Vec<OsString>>,
    max_running_count: usize,
) -> Result<()> {
    let running_count = taps.len().min(max_running_count);
    let client_path = layout.get_client_path();
    let home_nodes = (1..=node_count).cycle().map(format_node_name);
    let waiting_taps = (taps.into_iter().zip(home_nodes).enumerate()).map(|(index, ((name, arguments), home_node))| {
        let options = [
            "tap".into(),
            format!("--name={name}"),
            format!("--home-node={home_node}"),
        ];
        let cluster_option = ["--cluster".into(), client_path.clone().into()];
        let command_line = options.map(OsString::from).into_iter().chain(cluster_option);
        (index, name, command_line.chain(arguments).collect())
    });
    let waiting_taps = Vec::from_iter(waiting_taps);
    let queue = Arc::new(TapQueue {
        client_path,
        fractions: vec![0.0; waiting_taps.len()].into(),
        waiting_taps: waiting_taps.into_iter().into(),
        progress: Progress::new("saving records"),
    });
    let thread_count = running_count.min(get_core_count());
    let run_thread = |_| queue.clone().run_on_thread(running_count.div_ceil(thread_count));
    try_join_all((0..thread_count).map(run_thread)).await.map(drop)
}
