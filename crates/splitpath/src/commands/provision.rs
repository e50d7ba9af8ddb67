//! `splitpath provision`: the configuration and credentials of a cluster on separate hosts.

use anyhow::{Context, Result, bail, ensure};
use splitpath_control::CREATION_MARKER_NAME;
use splitpath_deployment::config::{self, BootstrapSection, CLIENT_FILE_NAME, ClientFile, NodeFile, RULES_FILE_NAME};
use splitpath_deployment::object_store::{KEY_FILE_NAME, SiteStore};
use splitpath_deployment::security::authority::AuthorityDirectory;
use splitpath_deployment::security::revocation::{REVOCATION_FILE_NAME, read_revocations, record_revocations};
use splitpath_runtime::Peer;
use splitpath_transport::{CertificateInfo, DEFAULT_VALID_DAYS};
use std::collections::BTreeSet;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};
use std::path::{Path, PathBuf};

const DEFAULT_PORT: u16 = 7400;

#[derive(clap::Args)]
pub struct Arguments {
    /// The host of each node. RPC uses PORT (default 7400), and HTTPS the next port. The two copies of all data go
    /// to different zones
    #[arg(long, required = true, value_delimiter = ',', value_name = "HOST[:PORT][@ZONE],...", value_parser = parse_host)]
    hosts: Vec<HostAddress>,
    /// Those of --hosts that only vote. Two zones need one in a third zone to survive the loss of either
    #[arg(long, value_delimiter = ',', value_name = "HOST,...")]
    vote_only: Vec<String>,
    /// The tap processes, each named after its link. A new tap without a host goes to the next host in turn
    #[arg(long, required = true, value_delimiter = ',', value_name = "NAME[@HOST],...")]
    taps: Vec<String>,
    /// Further links that a tap feeds with `--interface INDEX=LINK`. Its credentials cover them, and those of earlier runs
    #[arg(long, value_delimiter = ',', value_name = "LINK@TAP,...", value_parser = parse_assignment)]
    extra_links: Vec<(String, String)>,
    /// A second host for a tap, which runs it with --standby
    #[arg(long, value_delimiter = ',', value_name = "TAP@HOST,...", value_parser = parse_assignment)]
    standbys: Vec<(String, String)>,
    /// Gets one subdirectory per host. Running again with more hosts or taps adds only their files, and replaces revoked credentials
    #[arg(long, value_name = "DIR")]
    output_dir: PathBuf,
    /// The data directory on each host. A relative path is relative to the host's node.toml
    #[arg(long, value_name = "DIR", default_value = "/var/lib/splitpath/node")]
    data_dir: PathBuf,
    /// The initial classification rules [default: the built-in rules]
    #[arg(long, value_name = "FILE")]
    rules: Option<PathBuf>,
    /// A file with an [object_store] table for all nodes, also existing ones. The first use creates the encryption key
    #[arg(long, value_name = "FILE")]
    object_store: Option<PathBuf>,
}

#[derive(Clone)]
struct HostAddress {
    /// As the operator wrote it. It is also the node's name.
    name: String,
    authority: http::uri::Authority,
    port: u16,
    zone: Option<String>,
}

fn parse_host(text: &str) -> Result<HostAddress> {
    let (text, zone) = text
        .split_once('@')
        .map_or((text, None), |(host, zone)| (host, Some(zone.to_owned())));
    ensure!(zone.as_deref() != Some(""), "the zone after @ is empty");
    let authority: http::uri::Authority = text.parse()?;
    let port = if text == authority.host() {
        Some(DEFAULT_PORT)
    } else {
        authority.port_u16()
    };
    let port = port
        .filter(|port| (1..u16::MAX).contains(port))
        .context("the port must be from 1 to 65534")?;
    Ok(HostAddress {
        name: text.to_owned(),
        authority,
        port,
        zone,
    })
}

fn parse_assignment(text: &str) -> Result<(String, String)> {
    let (name, target) = text.split_once('@').context("expected two names separated by @")?;
    Ok((name.to_owned(), target.to_owned()))
}

impl Arguments {
    fn check_zones(&self) -> Result<()> {
        if let Some(name) = self
            .vote_only
            .iter()
            .find(|name| self.hosts.iter().all(|host| host.name != **name))
        {
            bail!("host {name:?} of --vote-only is not in --hosts");
        }
        let storage_host_count = self
            .hosts
            .iter()
            .filter(|host| !self.vote_only.contains(&host.name))
            .count();
        ensure!(
            storage_host_count >= 2,
            "every batch is saved on two nodes, but --vote-only leaves {storage_host_count}"
        );
        let zones = BTreeSet::from_iter(self.hosts.iter().map(|host| &host.zone));
        ensure!(
            zones.len() == 1 || !zones.contains(&None),
            "either all of --hosts or none must have a zone"
        );
        if zones.len() == 2 {
            eprintln!("Reports stop if the zone with most voters fails. Add a host in a third zone, with --vote-only.");
        }
        Ok(())
    }

    fn list_extra_links(&self, tap_name: &str) -> Vec<String> {
        self.extra_links
            .iter()
            .filter(|(_, tap)| tap == tap_name)
            .map(|(link, _)| link.clone())
            .collect()
    }

    fn has_standby(&self, tap_name: &str, host: &HostAddress) -> bool {
        self.standbys
            .iter()
            .any(|(tap, host_name)| tap == tap_name && *host_name == host.name)
    }
}

impl HostAddress {
    fn format_address(&self) -> String {
        format!("{}:{}", self.authority.host(), self.port)
    }

    fn get_host_name(&self) -> &str {
        self.authority.host().trim_matches(['[', ']'])
    }

    /// A host name may resolve to a loopback address on its own machine, so such a node listens on all addresses.
    fn format_listen_address(&self, port_offset: u16) -> String {
        let address = match self.get_host_name().parse() {
            Ok(address) if IpAddr::is_loopback(&address) => address,
            Ok(IpAddr::V6(_)) => Ipv6Addr::UNSPECIFIED.into(),
            _ => Ipv4Addr::UNSPECIFIED.into(),
        };
        SocketAddr::new(address, self.port + port_offset).to_string()
    }
}

pub async fn run_command(arguments: Arguments) -> Result<()> {
    let Arguments { hosts, output_dir, .. } = &arguments;
    let addresses: Vec<String> = hosts.iter().map(HostAddress::format_address).collect();
    ensure!(
        hosts.len() >= 2,
        "--hosts names 1 host, but every batch is saved on two nodes: at least 2 are needed"
    );
    ensure!(
        BTreeSet::from_iter(&addresses).len() == hosts.len(),
        "--hosts names a host twice"
    );
    arguments.check_zones()?;
    let get_directory = |host: &HostAddress| output_dir.join(config::HOSTS_DIRECTORY_NAME).join(&host.name);
    let get_tap_path = |name: &str, host: &HostAddress| get_directory(host).join(format!("tap-{name}.toml"));
    let is_provisioned =
        |name: &str, host: &HostAddress| get_tap_path(name, host).exists() && !arguments.has_standby(name, host);
    let taps = assign_taps(&arguments.taps, hosts, is_provisioned)?;
    let standbys = assign_standbys(&arguments.standbys, &taps, hosts)?;
    let mut link_names: Vec<String> = taps.iter().map(|(name, _)| name.to_string()).collect();
    for (link, tap) in &arguments.extra_links {
        ensure!(
            taps.iter().any(|(name, _)| name == tap),
            "tap {tap:?} of --extra-links is not in --taps"
        );
        link_names.push(link.clone());
    }
    let bootstrap = BootstrapSection::from_taps(link_names)?;
    let rules_text = config::read_rules(arguments.rules.as_deref())?;
    let site_store = SiteStore::read_files(output_dir, arguments.object_store.as_deref())?;

    let client_path = output_dir.join(CLIENT_FILE_NAME);
    let is_new = !client_path.exists();
    if let Some(host) = hosts
        .iter()
        .find(|host| host.zone.is_none() && !get_directory(host).exists())
    {
        for entry in std::fs::read_dir(output_dir.join("hosts")).into_iter().flatten() {
            let path = entry?.path().join("node.toml");
            ensure!(
                is_new || !path.exists() || config::read_config::<NodeFile>(&path)?.zone.is_none(),
                "the new host {:?} needs a zone, since {} has one; write each of --hosts as HOST@ZONE",
                host.name,
                path.display()
            );
        }
    }
    let has_node_file = |host: &HostAddress| get_directory(host).join("node.toml").exists();
    for host in hosts
        .iter()
        .filter(|host| !is_new && arguments.vote_only.contains(&host.name) && has_node_file(host))
    {
        let path = get_directory(host).join("node.toml");
        ensure!(
            config::read_config::<NodeFile>(&path)?.vote_only,
            "host {:?} of --vote-only already stores records; drain it, and then set `vote_only = true` in {}",
            host.name,
            path.display()
        );
    }
    let authority = AuthorityDirectory::open_or_create(&client_path)?;
    for host in hosts
        .iter()
        .filter(|host| !is_new && host.zone.is_some() && has_node_file(host))
    {
        let path = get_directory(host).join("node.toml");
        let node: NodeFile = config::read_config(&path)?;
        if node.zone != host.zone {
            config::write_config(
                &path,
                &NodeFile {
                    zone: host.zone.clone(),
                    ..node
                },
            )?;
            println!("{}", path.display());
        }
    }
    let new_hosts = Vec::from_iter(hosts.iter().filter(|host| is_new || !has_node_file(host)));
    for &host in &new_hosts {
        let directory = get_directory(host);
        config::create_directory(&directory)?;
        if is_new {
            config::write_text(&directory.join(RULES_FILE_NAME), &rules_text)?;
        }
        let node = NodeFile {
            name: host.name.clone(),
            address: host.format_address(),
            listen_address: Some(host.format_listen_address(0)),
            http_address: Some(host.format_listen_address(1)),
            data_directory: arguments.data_dir.clone(),
            seeds: addresses.clone(),
            zone: host.zone.clone(),
            vote_only: arguments.vote_only.contains(&host.name),
            bootstrap: is_new.then(|| bootstrap.clone()),
            ..NodeFile::default()
        };
        authority.write_node_files(&directory.join("node.toml"), node, host.get_host_name())?;
        println!("{}", directory.join("node.toml").display());
    }
    if let Some(site_store) = site_store {
        let get_node_path = |host| get_directory(host).join("node.toml");
        let new_paths = Vec::from_iter(new_hosts.into_iter().map(get_node_path));
        let node_paths = match arguments.object_store {
            Some(_) => hosts.iter().map(get_node_path).collect(),
            None => new_paths.clone(),
        };
        let changed_paths = site_store.write_files(output_dir, node_paths)?;
        for path in changed_paths.iter().filter(|path| !new_paths.contains(path)) {
            println!("{}", path.display());
        }
        eprintln!(
            "Keep a copy of {} away from the nodes and the store. Nothing in the store can be read without it.",
            output_dir.join(KEY_FILE_NAME).display()
        );
    }
    let revoked_ids = read_revocations(&output_dir.join(REVOCATION_FILE_NAME))?;
    let is_revoked =
        |path: &Path| read_certificate(path).is_ok_and(|certificate| revoked_ids.contains(&certificate.id));
    for host in hosts {
        let path = get_directory(host).join("node.pem");
        if is_revoked(&path) {
            let host_names = [host.get_host_name().to_owned()];
            authority.write_credential(&Peer::Node(host.name.clone()), &host_names, DEFAULT_VALID_DAYS, &path)?;
            println!("{}", path.display());
        }
    }
    let placements = [taps.clone(), standbys].concat();
    for (name, _) in taps {
        let covered_links = read_extra_links(&output_dir.join(config::HOSTS_DIRECTORY_NAME), name)?;
        let extra_links = Vec::from_iter(BTreeSet::from_iter(
            [covered_links, arguments.list_extra_links(name)].concat(),
        ));
        let peer = Peer::from_tap_links(name, &extra_links)?;
        for host in hosts {
            let path = get_tap_path(name, host);
            let credential_path = path.with_extension("pem");
            let is_assigned = placements
                .iter()
                .any(|(tap, tap_host)| *tap == name && tap_host.name == host.name);
            if path.exists() {
                let needs_credential = match is_revoked(&credential_path) {
                    true => is_assigned,
                    false => !extra_links.is_empty() && !extra_links.iter().eq(&read_covered_links(&credential_path)?),
                };
                if needs_credential {
                    authority.write_credential(&peer, &[], DEFAULT_VALID_DAYS, &credential_path)?;
                    println!("{}", credential_path.display());
                }
            } else if is_assigned {
                let client = ClientFile {
                    nodes: addresses.clone(),
                    home_node: Some(host.name.clone()),
                    ..<_>::default()
                };
                authority.write_client_files(&path, client, &peer)?;
                println!("{}", path.display());
            }
        }
    }
    authority.write_admin_files(&client_path, addresses)?;
    record_revocations(&client_path, &BTreeSet::new())?;
    println!("{}", client_path.display());
    eprintln!("Copy each directory under hosts/ to /etc/splitpath on its host. Keep authority/ off those hosts.");
    if is_new {
        let marker_path = Path::new("/etc/splitpath")
            .join(&arguments.data_dir)
            .join(CREATION_MARKER_NAME);
        eprintln!(
            "When the nodes run, create the cluster once, on any of them: touch {}",
            marker_path.display()
        );
    } else {
        eprintln!("A running cluster accepts a new tap name after `splitpath taps add`.");
    }
    Ok(())
}

fn read_certificate(path: &Path) -> Result<CertificateInfo> {
    CertificateInfo::from_pem(&config::read_text(path)?)
}

/// Returns the extra links of the tap credential `path`, which need not exist.
fn read_covered_links(path: &Path) -> Result<BTreeSet<String>> {
    if !path.exists() {
        return Ok(BTreeSet::new());
    }
    Ok(match read_certificate(path)?.peer {
        Peer::Taps(names) => names.split(',').skip(1).map(str::to_owned).collect(),
        _ => BTreeSet::new(),
    })
}

/// Returns the extra links that earlier runs have given the tap `name` on any host, also on a replaced one.
fn read_extra_links(hosts_directory: &Path, name: &str) -> Result<Vec<String>> {
    let mut links = Vec::new();
    for entry in hosts_directory.read_dir()? {
        links.extend(read_covered_links(&entry?.path().join(format!("tap-{name}.pem")))?);
    }
    Ok(links)
}

/// A tap without `@HOST` stays on a host for which `is_provisioned` holds.
fn assign_taps<'a>(
    taps: &'a [String],
    hosts: &'a [HostAddress],
    is_provisioned: impl Fn(&str, &HostAddress) -> bool,
) -> Result<Vec<(&'a str, &'a HostAddress)>> {
    let assign_tap = |(tap, next_host): (&'a String, &'a HostAddress)| {
        let default_host = hosts.iter().find(|host| is_provisioned(tap, host)).unwrap_or(next_host);
        let (name, host_name) = tap.split_once('@').unwrap_or((tap, &default_host.name));
        ensure!(
            !name.contains('/'),
            "tap name {name:?} is part of a file name, and must not contain a slash"
        );
        let host = hosts.iter().find(|host| host.name == host_name);
        Ok((
            name,
            host.with_context(|| format!("the host of tap {tap:?} is not in --hosts"))?,
        ))
    };
    taps.iter().zip(hosts.iter().cycle()).map(assign_tap).collect()
}

fn assign_standbys<'a>(
    standbys: &'a [(String, String)],
    taps: &[(&str, &HostAddress)],
    hosts: &'a [HostAddress],
) -> Result<Vec<(&'a str, &'a HostAddress)>> {
    let assign_standby = |(tap, host_name): &'a (String, String)| {
        let assignment = taps.iter().find(|(name, _)| name == tap);
        let (_, first_host) = assignment.with_context(|| format!("tap {tap:?} of --standbys is not in --taps"))?;
        ensure!(
            first_host.name != *host_name,
            "tap {tap:?} and its standby are both on host {host_name:?}"
        );
        let host = hosts.iter().find(|host| host.name == *host_name);
        Ok((
            tap.as_str(),
            host.with_context(|| format!("host {host_name:?} of --standbys is not in --hosts"))?,
        ))
    };
    standbys.iter().map(assign_standby).collect()
}
