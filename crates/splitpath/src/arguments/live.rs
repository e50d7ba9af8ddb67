//! The options of a live tap.

use super::decode::parse_prefix;
use super::sockets::open_sockets;
use anyhow::{Context, Result, ensure};
use clap::ArgGroup;
use ipnet::IpNet;
use splitpath_record::time::parse_duration_ms;
use splitpath_source::live::{DirectorySource, LiveInputs, LiveOptions, SpoolSource, wait_for_socket_guard};
use splitpath_source::{DecodeOptions, FileOptions};
use std::net::SocketAddr;
use std::os::fd::AsFd;
use std::path::PathBuf;
use std::sync::Arc;

const DEFAULT_MAX_DELAY_MS: u64 = 600_000;

#[derive(clap::Args)]
#[command(next_help_heading = "Live input")]
#[command(group(ArgGroup::new("live").multiple(true).conflicts_with_all(["files", "rate"])))]
pub struct LiveArguments {
    /// Receive IPFIX, NetFlow v9 and NetFlow v5 on this UDP address, such as 127.0.0.1:4739
    #[arg(long, value_name = "ADDRESS", group = "live")]
    pub listen_udp: Vec<SocketAddr>,
    /// Receive IPFIX on this TCP address
    #[arg(long, value_name = "ADDRESS", group = "live")]
    listen_tcp: Vec<SocketAddr>,
    /// Read records from standard input
    #[arg(long, group = "live")]
    pub stdin: bool,
    /// Send each complete file that appears in this directory, then move it to DIR/sent
    #[arg(long, value_name = "DIR", group = "live", conflicts_with_all = ["listen_udp", "listen_tcp", "stdin"])]
    pub watch: Option<PathBuf>,
    /// Save only while no other live tap of this name does. The exporters must send the same messages to both
    #[arg(long = "standby", conflicts_with = "stdin")]
    is_standby: bool,
    /// Accept exporters from this address or prefix [default: loopback only]
    #[arg(long = "allow-exporter", value_name = "CIDR", value_parser = parse_prefix)]
    allowed_exporters: Vec<IpNet>,
    /// Refuse this address or prefix without a mark, since it exports nothing of this link. --allow-exporter overrides it
    #[arg(long = "ignore-exporter", value_name = "CIDR", value_parser = parse_prefix)]
    ignored_exporters: Vec<IpNet>,
    /// Holds live input until it is saved, and rejected.jsonl. Files need none
    #[arg(long, value_name = "DIR")]
    pub spool_dir: Option<PathBuf>,
    /// At this spool size, streams wait, and datagrams are dropped and counted
    #[arg(long, value_name = "MIB", default_value_t = 16_384)]
    spool_limit_mib: u32,
    /// The longest time from a record's start to its arrival: above the active timeout, plus any rotation period
    /// [default: on sockets, the declared active timeout and export delay; otherwise 10m]
    #[arg(long = "max-delay", value_name = "DURATION", value_parser = parse_duration_ms)]
    max_delay_ms: Option<u64>,
    /// How long data waits for its template or sampling interval. The watermark waits with it
    #[arg(long = "template-timeout", value_name = "DURATION", default_value = "30m", value_parser = parse_duration_ms)]
    template_timeout_ms: u64,
}

/// An open live source.
pub enum LiveInput {
    /// Sockets and standard input, which are already being spooled.
    Spool {
        source: Box<SpoolSource>,
        has_udp_socket: bool,
        has_stdin: bool,
        is_standby: bool,
    },
    /// One source for each link.
    Directory(Vec<DirectorySource>),
}

impl LiveArguments {
    pub fn has_input(&self) -> bool {
        self.has_socket() || self.stdin || self.watch.is_some()
    }

    pub fn get_default_interval_ms(&self) -> u64 {
        /// Leaves 220 ms to save a batch before its input is due on the disk (journal/design/deferred-spool.md).
        const SOCKET_BATCH_INTERVAL_MS: u64 = 750;
        match self.has_input() && !self.stdin && self.watch.is_none() && !self.is_standby {
            true => SOCKET_BATCH_INTERVAL_MS,
            false => splitpath_tap::DEFAULT_BATCH_INTERVAL_MS,
        }
    }

    pub fn open_input(&self, config: &splitpath_tap::TapConfig, file_options: &FileOptions) -> Result<LiveInput> {
        let mut addresses = self.listen_udp.iter().chain(&self.listen_tcp);
        ensure!(
            !self.allowed_exporters.is_empty() || addresses.all(|address| address.ip().is_loopback()),
            "flow export has no authentication, so listening beyond loopback needs --allow-exporter"
        );
        ensure!(
            file_options.decode.exporter.exporter_name.is_none() || self.stdin || self.watch.is_some(),
            "--exporter cannot take effect, because a socket tells the address of each exporter"
        );
        let options = LiveOptions {
            tap_name: config.name.clone(),
            spool_directory: self.spool_dir.clone().context("a live tap needs --spool-dir")?,
            max_spool_bytes: u64::from(self.spool_limit_mib) << 20,
            max_delay_ms: self.get_max_delay_ms(),
            declared_delay: (self.max_delay_ms.is_none() && self.has_only_sockets()).then(Arc::default),
            template_timeout_ms: self.template_timeout_ms,
            until_ms: file_options.until_ms,
            is_standby: self.is_standby,
            decode: file_options.decode.clone(),
        };
        if let Some(directory) = &self.watch {
            let select_link = |link| LiveOptions {
                decode: DecodeOptions {
                    link,
                    ..options.decode.clone()
                },
                ..options.clone()
            };
            let links = options
                .decode
                .link
                .split_by_link()
                .into_iter()
                .map(select_link)
                .collect();
            return Ok(LiveInput::Directory(DirectorySource::open_links(
                directory,
                links,
                file_options,
            )?));
        }
        wait_for_socket_guard(&options.spool_directory);
        let inputs = LiveInputs {
            stream: self
                .stdin
                .then(|| std::io::stdin().as_fd().try_clone_to_owned())
                .transpose()?
                .map(Into::into),
            allowed_exporters: self.allowed_exporters.clone(),
            ignored_exporters: self.ignored_exporters.clone(),
            sync_interval: config.batch_interval,
            guard_arguments: vec!["guard-socket".into()],
            ..open_sockets(&self.listen_udp, &self.listen_tcp)?
        };
        let source = Box::new(SpoolSource::open(options, inputs)?);
        Ok(LiveInput::Spool {
            source,
            has_udp_socket: !self.listen_udp.is_empty(),
            has_stdin: self.stdin,
            is_standby: self.is_standby,
        })
    }

    pub fn get_max_delay_ms(&self) -> u64 {
        self.max_delay_ms.unwrap_or(DEFAULT_MAX_DELAY_MS)
    }

    pub fn has_socket(&self) -> bool {
        !self.listen_udp.is_empty() || !self.listen_tcp.is_empty()
    }

    fn has_only_sockets(&self) -> bool {
        self.has_socket() && !self.stdin
    }

    /// Returns `None` unless all input comes from sockets.
    pub fn list_allowed_exporters(&self) -> Option<Vec<IpNet>> {
        self.has_only_sockets().then(|| self.allowed_exporters.clone())
    }

    /// Fails if an option cannot take effect for the input.
    pub fn check_options(&self) -> Result<()> {
        ensure!(
            self.has_socket() || !self.is_standby,
            "--standby needs --listen-udp or --listen-tcp"
        );
        Ok(())
    }
}
