//! The options of a live tap.

use anyhow::{Context, Result, ensure};
use clap::ArgGroup;
use ipnet::IpNet;
use splitpath_record::time::parse_duration_ms;
use splitpath_source::live::{DirectorySource, IntakeHandle, LiveInputs, LiveOptions, SpoolSource};
use splitpath_source::{FileOptions, SharedPositionSource, SourceKind};
use std::net::{IpAddr, SocketAddr, TcpListener, UdpSocket};
use std::os::fd::AsFd;
use std::path::PathBuf;

#[derive(clap::Args)]
#[command(next_help_heading = "Live input")]
#[command(group(ArgGroup::new("live").multiple(true).conflicts_with_all(["files", "rate"])))]
pub struct LiveArguments {
    /// Receive IPFIX, NetFlow v9 and NetFlow v5 on this UDP address, such as 127.0.0.1:4739
    #[arg(long, value_name = "ADDRESS", group = "live")]
    listen_udp: Vec<SocketAddr>,
    /// Receive IPFIX on this TCP address
    #[arg(long, value_name = "ADDRESS", group = "live")]
    listen_tcp: Vec<SocketAddr>,
    /// Read records from standard input
    #[arg(long, group = "live")]
    stdin: bool,
    /// Send each complete file that appears in this directory, then move it to DIR/sent
    #[arg(long, value_name = "DIR", group = "live", conflicts_with_all = ["listen_udp", "listen_tcp", "stdin"])]
    watch: Option<PathBuf>,
    /// Accept exporters from this address or prefix [default: loopback only]
    #[arg(long = "allow-exporter", value_name = "CIDR", value_parser = parse_prefix)]
    allowed_exporters: Vec<IpNet>,
    /// Holds live input until it is saved, and rejected.jsonl. Files need none
    #[arg(long, value_name = "DIR")]
    spool_dir: Option<PathBuf>,
    /// At this spool size, streams wait, and datagrams are dropped and counted
    #[arg(long, value_name = "MIB", default_value_t = 16_384)]
    spool_limit_mib: u32,
    /// The longest time from a record's start to its arrival: above the active timeout, plus any rotation period
    #[arg(long = "max-delay", value_name = "DURATION", default_value = "10m", value_parser = parse_duration_ms)]
    pub max_delay_ms: u64,
    /// How long data waits for its template or sampling interval. The watermark waits with it
    #[arg(long = "template-timeout", value_name = "DURATION", default_value = "30m", value_parser = parse_duration_ms)]
    template_timeout_ms: u64,
}

fn parse_prefix(text: &str) -> Result<IpNet, ipnet::AddrParseError> {
    text.parse::<IpAddr>().map(IpNet::from).or_else(|_| text.parse())
}

/// An open live source. Sockets and standard input are already being spooled.
pub struct LiveInput {
    pub source: SharedPositionSource,
    /// A watched directory has none.
    pub intake: Option<IntakeHandle>,
}

impl LiveArguments {
    pub fn has_input(&self) -> bool {
        !self.listen_udp.is_empty() || !self.listen_tcp.is_empty() || self.stdin || self.watch.is_some()
    }

    pub fn open_input(&self, tap_name: &str, file_options: &FileOptions) -> Result<LiveInput> {
        let mut addresses = self.listen_udp.iter().chain(&self.listen_tcp);
        ensure!(
            !self.allowed_exporters.is_empty() || addresses.all(|address| address.ip().is_loopback()),
            "flow export has no authentication, so listening beyond loopback needs --allow-exporter"
        );
        let options = LiveOptions {
            tap_name: tap_name.to_owned(),
            spool_directory: self.spool_dir.clone().context("a live tap needs --spool-dir")?,
            max_spool_bytes: u64::from(self.spool_limit_mib) << 20,
            max_delay_ms: self.max_delay_ms,
            template_timeout_ms: self.template_timeout_ms,
            until_ms: file_options.until_ms,
            decode: file_options.decode.clone(),
        };
        if let Some(directory) = &self.watch {
            let source = SharedPositionSource::new(SourceKind::Directory, DirectorySource::open(directory, options)?);
            return Ok(LiveInput { source, intake: None });
        }
        let source = SpoolSource::open(options, self.bind_inputs()?)?;
        let intake = Some(source.get_intake_handle());
        Ok(LiveInput { source: SharedPositionSource::new(SourceKind::Spool, source), intake })
    }

    fn bind_inputs(&self) -> Result<LiveInputs> {
        let mut inputs = LiveInputs { allowed_exporters: self.allowed_exporters.clone(), ..LiveInputs::default() };
        for address in &self.listen_udp {
            let socket = UdpSocket::bind(address).with_context(|| format!("cannot listen on UDP {address}"))?;
            tracing::info!("listening on UDP {}", socket.local_addr()?);
            inputs.udp_sockets.push(socket);
        }
        for address in &self.listen_tcp {
            let listener = TcpListener::bind(address).with_context(|| format!("cannot listen on TCP {address}"))?;
            tracing::info!("listening on TCP {}", listener.local_addr()?);
            inputs.tcp_listeners.push(listener);
        }
        if self.stdin {
            inputs.stream = Some(std::io::stdin().as_fd().try_clone_to_owned()?.into());
        }
        Ok(inputs)
    }
}
