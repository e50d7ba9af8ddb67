//! Carries out a delivery plan with the real spool, file reader and decoder.

use super::backend::{Backend, LINK_NAME, Statements, TapKind, TapProcess};
use super::export::LINK_INTERFACE;
use super::file_plan::FileCommand;
use super::host::ModelHost;
use super::link::SimulatedLink;
use super::live_plan::Transport;
use super::plan::{DeliveryPlan, Step, StopKind};
use super::stream::EXPORT_MS;
use super::stream::MINUTE_MS;
use anyhow::{Context, Result};
use parking_lot::Mutex;
use splitpath_netflow::{ExporterOptions, LinkOptions};
use splitpath_record::Source;
use splitpath_record::time::{HOUR_MS, INTERVAL_MS, format_time};
use splitpath_runtime::Host;
use splitpath_runtime::memory::MemoryDisk;
use splitpath_source::live::{LiveOptions, SpoolSource, SpoolWriter};
use splitpath_source::{DecodeOptions, FileOptions, FileSource, SharedPositionSource, SourceKind};
use std::collections::BTreeSet;
use std::fmt::Write;
use std::net::IpAddr;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;
use tempfile::NamedTempFile;
use tokio::task::JoinHandle;
use tokio_util::sync::CancellationToken;

/// The spools are synced this often. A real tap does that every 250 ms, which would take 40 times the CPU time.
pub(super) const SYNC_PERIOD_MS: u64 = 10_000;
/// The final watermark.
const UNTIL_MS: u64 = EXPORT_MS.end + 2 * HOUR_MS;

/// What the driver has observed.
#[derive(Default)]
pub(super) struct Observations {
    pub statements: Statements,
    /// The messages that a tap has received, or that a successful command has had: all of them, and then those since
    /// each withdrawal.
    pub delivered_indexes: Vec<BTreeSet<usize>>,
    pub refusals: Vec<String>,
}

struct RunningTap {
    writer: SpoolWriter,
    task: JoinHandle<Result<()>>,
    stop_waiting: CancellationToken,
}

struct TapHost {
    disk: MemoryDisk,
    tap: Option<RunningTap>,
}

struct PlanDriver<'a, B> {
    link: &'a SimulatedLink,
    plan: &'a DeliveryPlan,
    backend: &'a B,
    clock: Arc<ModelHost>,
    hosts: [TapHost; 2],
    observations: Observations,
}

/// Runs all steps, closes the link with `--until`, and reads its statement.
pub(super) async fn run_plan(
    link: &SimulatedLink,
    plan: &DeliveryPlan,
    backend: &impl Backend,
    clock: Arc<ModelHost>,
) -> Result<Observations> {
    let mut driver = PlanDriver {
        link,
        plan,
        backend,
        hosts: [(); 2].map(|()| TapHost {
            disk: MemoryDisk::new(clock.generate_random()),
            tap: None,
        }),
        clock,
        observations: Observations {
            delivered_indexes: vec![BTreeSet::new()],
            ..Observations::default()
        },
    };
    for (time_ms, step) in &plan.steps {
        driver.advance_to(*time_ms).await?;
        match step {
            Step::ReceiveMessage { .. } => tracing::debug!("{}: {step:?}", format_time(*time_ms)),
            _ => tracing::info!("{}: {step:?}", format_time(*time_ms)),
        }
        driver.run_step(step).await.with_context(|| format!("{step:?}"))?;
    }
    let closing_options = FileOptions {
        until_ms: Some(UNTIL_MS),
        ..driver.create_file_options(None)
    };
    driver.send_files(Vec::new(), closing_options).await?;
    Ok(Observations {
        statements: backend.read_statements().await?,
        ..driver.observations
    })
}

impl<B: Backend> PlanDriver<'_, B> {
    async fn advance_to(&mut self, time_ms: u64) -> Result<()> {
        while self.hosts.iter().any(|host| host.tap.is_some())
            && let sync_ms = (self.clock.get_wall_time_ms() + 1).next_multiple_of(SYNC_PERIOD_MS)
            && sync_ms <= time_ms
        {
            self.clock.sleep_until(sync_ms).await;
            for tap in self.hosts.iter_mut().filter_map(|host| host.tap.as_mut()) {
                tap.writer.append_drained_time(sync_ms);
                tap.writer.sync_group()?;
            }
        }
        self.clock.sleep_until(time_ms).await;
        Ok(())
    }

    async fn run_step(&mut self, step: &Step) -> Result<()> {
        match *step {
            Step::StartTap { host } => self.start_tap(host)?,
            Step::StopTap { host, kind } => self.stop_tap(host, kind).await?,
            Step::ReceiveMessage {
                host,
                sender,
                message_index,
            } => {
                if let Some(tap) = &self.hosts[host].tap {
                    (tap.writer).append_message(sender, &self.link.messages[message_index].content);
                    self.record_delivery([message_index].into_iter());
                }
            }
            Step::CloseStream { sender } => {
                (self.hosts[0].tap.iter()).for_each(|tap| tap.writer.close_exporter(sender));
            }
            Step::SendFiles(ref command) => self.run_command(command).await?,
            Step::Withdraw(ref time_ms) => {
                self.backend.withdraw_records(time_ms.clone()).await?;
                self.observations.delivered_indexes.push(BTreeSet::new());
            }
            Step::SendText(ref time_ms) => self.send_text(time_ms.clone()).await?,
            Step::LoseBatch(selector) => self.backend.lose_batch(selector),
        }
        Ok(())
    }

    fn record_delivery(&mut self, indexes: impl Iterator<Item = usize> + Clone) {
        for delivered in &mut self.observations.delivered_indexes {
            delivered.extend(indexes.clone());
        }
    }

    fn create_decode_options(&self, exporter: Option<IpAddr>) -> DecodeOptions {
        let mapping = LINK_INTERFACE.to_string().parse().expect("the mapping is valid");
        let mappings = Vec::from_iter(self.link.has_interfaces.then_some(mapping));
        DecodeOptions {
            exporter: ExporterOptions {
                exporter_name: exporter
                    .filter(|_| self.link.names_exporters)
                    .map(|address| address.to_string()),
                ..ExporterOptions::default()
            },
            link: LinkOptions::new(LINK_NAME, &mappings).expect("the mapping is valid"),
            ..DecodeOptions::default()
        }
    }

    fn create_file_options(&self, exporter: Option<IpAddr>) -> FileOptions {
        FileOptions {
            tap_name: LINK_NAME.to_owned(),
            decode: self.create_decode_options(exporter),
            ..FileOptions::default()
        }
    }

    fn start_tap(&mut self, host: usize) -> Result<()> {
        let is_standby = self.plan.transport == Some(Transport::UdpWithStandby);
        let is_pipe = self.plan.transport == Some(Transport::Pipe);
        let options = LiveOptions {
            tap_name: LINK_NAME.to_owned(),
            spool_directory: "/spool".into(),
            max_spool_bytes: 1 << 20,
            max_delay_ms: 10 * MINUTE_MS,
            declared_delay: None,
            template_timeout_ms: 30 * MINUTE_MS,
            until_ms: None,
            is_standby,
            decode: self.create_decode_options(is_pipe.then_some(self.link.streams[0].address)),
        };
        let disk = Arc::new(self.hosts[host].disk.clone());
        let (spool, writer) = SpoolSource::open_unthreaded(options, disk, self.clock.clone())?;
        let spool = Mutex::new(spool);
        let stop_waiting = CancellationToken::new();
        let process = TapProcess {
            kind: if is_standby { TapKind::Standby } else { TapKind::Live },
            create_source: Box::new(move || {
                let source = SharedPositionSource::new(SourceKind::Spool, spool.lock().clone());
                Box::new(source.with_repeatable_input(is_pipe))
            }),
            max_batch_records: self.plan.max_batch_records,
            until_ms: None,
            stop_waiting: stop_waiting.clone(),
        };
        self.hosts[host].tap = Some(RunningTap {
            writer,
            task: tokio::spawn(self.backend.run_tap(process)),
            stop_waiting,
        });
        Ok(())
    }

    async fn stop_tap(&mut self, host: usize, kind: StopKind) -> Result<()> {
        let TapHost { disk, tap } = &mut self.hosts[host];
        let mut tap = tap.take().context("no tap runs")?;
        let surviving_disk = match kind {
            StopKind::Graceful => {
                tap.writer.append_drained_time(self.clock.get_wall_time_ms());
                tap.writer.finish_input()?;
                tap.stop_waiting.cancel();
                return tap.task.await?;
            }
            // A real tap has its buffer in a mapped file, which survives the process.
            StopKind::Crash => tap.writer.sync_group().map(|_| disk.take_snapshot())?,
            StopKind::PowerLoss => disk.take_power_loss_snapshot(),
            StopKind::DiskLoss => MemoryDisk::new(self.clock.generate_random()),
        };
        *disk = surviving_disk;
        tap.task.abort();
        tap.task
            .await
            .or_else(|error| error.is_cancelled().then_some(Ok(())).ok_or(error))?
    }

    async fn send_files(&self, contents: Vec<Vec<u8>>, options: FileOptions) -> Result<()> {
        let write_file = |content| NamedTempFile::new().and_then(|file| std::fs::write(&file, content).map(|()| file));
        let files = contents.into_iter().map(write_file).collect::<Result<Vec<_>, _>>()?;
        let paths = Vec::from_iter(files.iter().map(|file| file.path().to_owned()));
        let until_ms = options.until_ms;
        let create_source = move || -> Box<dyn Source> {
            let source = FileSource::open(&paths, options.clone()).expect("the files exist");
            Box::new(SharedPositionSource::new(SourceKind::Files, source))
        };
        let process = TapProcess {
            kind: TapKind::Files,
            create_source: Box::new(create_source),
            max_batch_records: self.plan.max_batch_records,
            until_ms,
            stop_waiting: CancellationToken::new(),
        };
        self.backend.run_tap(process).await
    }

    /// Returns whether the command has sent all its files.
    fn record_refusal(&mut self, result: Result<()>) -> Result<bool> {
        match result {
            Err(error) if format!("{error:#}").contains("refused") => {
                tracing::info!("{error:#}");
                // The words before the cause have a random path.
                let message = format!("{error:#}");
                let cause = message.split_once("refused").unwrap_or_default().1;
                (self.observations.refusals).push(cause.trim_start_matches([',', ' ']).to_owned());
                Ok(false)
            }
            result => result.map(|()| true),
        }
    }

    async fn run_command(&mut self, command: &FileCommand) -> Result<()> {
        let encode_file = |indexes: &Vec<usize>| {
            Vec::from_iter(
                indexes
                    .iter()
                    .flat_map(|&index| self.link.messages[index].content.clone()),
            )
        };
        let run = self.send_files(
            command.files.iter().map(encode_file).collect(),
            self.create_file_options(Some(command.exporter)),
        );
        let crash_delay = command.crash_delay_ms.map_or(Duration::MAX, Duration::from_millis);
        if let Ok(result) = tokio::time::timeout(crash_delay, run).await
            && self.record_refusal(result)?
        {
            self.record_delivery(command.files.iter().flatten().copied());
        }
        Ok(())
    }

    async fn send_text(&mut self, time_ms: Range<u64>) -> Result<()> {
        let mut text = "start,end,protocol,src_ip,dst_ip,src_port,dst_port,bytes,direction\n".to_owned();
        for (start_ms, byte_counts) in self.link.truth.range(time_ms) {
            let end_ms = start_ms + INTERVAL_MS - 1;
            for (port, direction) in ["unknown", "in", "out"].into_iter().enumerate() {
                if let byte_count @ 1.. = byte_counts[port] {
                    writeln!(
                        text,
                        "{start_ms},{end_ms},udp,192.0.2.9,198.51.100.1,{port},53,{byte_count},{direction}"
                    )?;
                }
            }
        }
        let options = FileOptions {
            decode: DecodeOptions::default(),
            ..self.create_file_options(None)
        };
        let result = self.send_files(vec![text.into_bytes()], options).await;
        self.record_refusal(result).map(drop)
    }
}
