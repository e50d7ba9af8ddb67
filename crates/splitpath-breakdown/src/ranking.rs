//! Joins the sampled records, and ranks the servers that can be shown without identifying a subscriber.

use crate::record_sample::RecordSample;
use crate::result::{BreakdownEntry, MIN_CLIENT_COUNT, ServerRanking};
use hashbrown::HashSet;
use ipnet::IpNet;
use splitpath_classify::{ONE_SIDED_LABEL, OVERLOAD_LABEL, RuleSet};
use splitpath_join::reference_model::FlowModel;
use splitpath_record::{Address, Direction, JoinSettings, protocol};
use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

const MAX_ENTRY_COUNT: usize = 50;
/// For IPv4 and IPv6.
const SERVER_PREFIX_LENGTHS: [u8; 2] = [24, 48];
/// One subscriber can use every address of a delegated IPv6 prefix.
const CLIENT_PREFIX_LENGTHS: [u8; 2] = [32, 56];

/// The flows to rank, and how they were labelled.
pub struct BreakdownScope {
    pub label: String,
    pub application: Option<String>,
    pub range_ms: Range<u64>,
    /// A flow whose first sampled record starts at or before this time can have earlier records.
    pub uncertain_until_ms: u64,
    pub settings: JoinSettings,
    pub schedule: BTreeMap<u64, Arc<RuleSet>>,
}

/// The bytes of each subject, and up to `MIN_CLIENT_COUNT` of its clients.
#[derive(Default)]
struct SubjectTotals<Subject>(BTreeMap<Subject, (i128, Vec<IpNet>)>);

impl<Subject: Ord> SubjectTotals<Subject> {
    fn add_flow(&mut self, subject: Subject, client: IpNet, byte_count: i128) {
        let (bytes, clients) = self.0.entry(subject).or_default();
        *bytes += byte_count;
        if clients.len() < MIN_CLIENT_COUNT && !clients.contains(&client) {
            clients.push(client);
        }
    }

    /// `describe_subject` returns an entry's name and the conditions of its rule.
    fn list_entries(self, describe_subject: impl Fn(Subject) -> (String, String)) -> Vec<BreakdownEntry> {
        let mut subjects = Vec::from_iter(
            self.0
                .into_iter()
                .filter(|(_, (_, clients))| clients.len() >= MIN_CLIENT_COUNT),
        );
        subjects.sort_by_key(|(_, (bytes, _))| Reverse(*bytes));
        let entries = subjects.into_iter().take(MAX_ENTRY_COUNT).map(|(subject, (bytes, _))| {
            let (name, conditions) = describe_subject(subject);
            let rule = format!("[[rule]]\nlabel = \"new-label\"\napplication = \"{name}\"\n{conditions}\n");
            BreakdownEntry { name, bytes, rule }
        });
        entries.collect()
    }
}

pub fn rank_servers(sample: &RecordSample, scope: &BreakdownScope) -> ServerRanking {
    let key_sample = &sample.key_sample;
    let mut model = FlowModel::new(&scope.settings, &scope.schedule);
    let mut domains = SubjectTotals::default();
    let mut prefixes = SubjectTotals::default();
    let mut ports = SubjectTotals::default();
    let mut examined_bytes = 0;
    let mut unexamined_bytes = 0;
    let mut subscriber_prefixes = HashSet::new();
    let mut subscriber_networks = HashSet::new();
    let mut named_flows = Vec::new();
    for key in &key_sample.keys {
        let key_records = &sample.records[&key.hash];
        let records = Vec::from_iter(
            key_records
                .decode_records()
                .into_iter()
                .flatten()
                .map(|record| (0, record)),
        );
        let mut remaining_bytes = key_records.range_bytes;
        let mut uncertain_until_ms = scope.uncertain_until_ms;
        for flow in model.list_flows(&records) {
            let subscribers: HashSet<_> = (flow.iter())
                .filter_map(|(_, record)| match record.direction {
                    Direction::In => Some(record.destination.address),
                    Direction::Out => Some(record.source.address),
                    Direction::Unknown => None,
                })
                .collect();
            subscriber_prefixes.extend(
                subscribers
                    .iter()
                    .map(|&address| get_prefix(address, SERVER_PREFIX_LENGTHS)),
            );
            subscriber_networks.extend(
                subscribers
                    .iter()
                    .map(|&address| get_prefix(address, CLIENT_PREFIX_LENGTHS)),
            );
            let first = flow[0].1;
            let mut byte_count = 0;
            if first.start_ms <= uncertain_until_ms {
                // The missing records can give this flow a longer timeout, so that the next one continues it.
                let end_ms = flow.iter().map(|(_, record)| record.end_ms).fold(0, Ord::max);
                uncertain_until_ms = uncertain_until_ms.max(end_ms + scope.settings.get_max_gap_ms());
                continue;
            }
            let labelled = flow.iter().zip(model.label_records(&flow));
            for ((_, record), (class, _)) in
                labelled.filter(|((_, record), _)| scope.range_ms.contains(&record.start_ms))
            {
                remaining_bytes -= i128::from(record.byte_count);
                if class.label == scope.label
                    && scope.application.as_ref().is_none_or(|name| *name == class.application)
                {
                    byte_count += i128::from(record.byte_count);
                }
            }
            if byte_count == 0 {
                continue;
            }
            let (server, server_name) = model.identify_server(&flow);
            let byte_count = key_sample.scale_bytes(key, byte_count);
            let client = if first.source == server {
                first.destination
            } else {
                first.source
            };
            let client = get_prefix(client.address, CLIENT_PREFIX_LENGTHS);
            examined_bytes += byte_count;
            ports.add_flow((first.protocol, server.port), client, byte_count);
            // Without a direction, the server can be a subscriber.
            if !subscribers.is_empty() {
                prefixes.add_flow(get_prefix(server.address, SERVER_PREFIX_LENGTHS), client, byte_count);
                named_flows.extend(
                    find_registered_domain(server_name).map(|domain| (server.address, domain, client, byte_count)),
                );
            }
        }
        unexamined_bytes += key_sample.scale_bytes(key, remaining_bytes);
    }
    // Any flow can show that a server is a subscriber, such as one that it opened as a client.
    for (server, domain, client, byte_count) in named_flows {
        if !subscriber_networks.contains(&get_prefix(server, CLIENT_PREFIX_LENGTHS)) {
            domains.add_flow(domain, client, byte_count);
        }
    }
    prefixes.0.retain(|prefix, _| !subscriber_prefixes.contains(prefix));
    let mut ranking = ServerRanking {
        is_sampled: key_sample.threshold > 0.0,
        key_count: key_sample.keys.len(),
        examined_bytes,
        unexamined_bytes,
        domains: domains.list_entries(|domain| (domain.to_owned(), format!("server_name = [\"{domain}\"]"))),
        prefixes: prefixes.list_entries(|prefix| (prefix.to_string(), format!("server_prefix = [\"{prefix}\"]"))),
        ports: ports.list_entries(describe_port),
    };
    // These flows never reach the rules.
    if [ONE_SIDED_LABEL, OVERLOAD_LABEL].contains(&scope.label.as_str()) {
        let entries = [&mut ranking.domains, &mut ranking.prefixes, &mut ranking.ports];
        entries.into_iter().flatten().for_each(|entry| entry.rule.clear());
    }
    ranking
}

fn describe_port((number, port): (u8, u16)) -> (String, String) {
    let name = match number {
        protocol::TCP => "tcp",
        protocol::UDP => "udp",
        protocol::SCTP => "sctp",
        _ => return (format!("protocol {number}"), format!("protocol = [{number}]")),
    };
    (
        format!("{name}/{port}"),
        format!("protocol = [\"{name}\"]\nserver_port = [{port}]"),
    )
}

fn get_prefix(address: Address, lengths: [u8; 2]) -> IpNet {
    IpNet::new_assert(address.into(), lengths[usize::from(!address.is_ipv4())]).trunc()
}

/// Returns the ICANN suffix of `name` with one more label. A label under a private suffix, such as that of a dynamic
/// DNS service, can name a subscriber. An address has no known suffix.
fn find_registered_domain(name: &[u8]) -> Option<&str> {
    let mut suffix = psl::suffix(name)?;
    let mut suffix_length = suffix.as_bytes().len();
    // Synthetic traffic uses the reserved suffix `example`, which the list lacks.
    while suffix.as_bytes() != b"example" && suffix.typ()? == psl::Type::Private {
        suffix_length -= suffix.as_bytes().iter().position(|&byte| byte == b'.')? + 1;
        suffix = psl::suffix(&name[name.len() - suffix_length..])?;
        suffix_length = suffix.as_bytes().len();
    }
    let label = name[..name.len().checked_sub(suffix_length + 1)?]
        .rsplit(|&byte| byte == b'.')
        .next()?;
    let is_valid = !label.is_empty() && label.iter().all(|&byte| byte.is_ascii_alphanumeric() || byte == b'-');
    let domain = str::from_utf8(&name[name.len() - suffix_length - 1 - label.len()..]).ok()?;
    let number_count = label
        .split(|byte| !byte.is_ascii_digit())
        .filter(|digits| !digits.is_empty())
        .count();
    (is_valid && number_count < 4 && !domain.ends_with(".arpa")).then_some(domain)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{KeySample, RecordSelector};
    use splitpath_record::{Endpoint, Record};
    use std::net::IpAddr;

    /// Ranks one flow of 200 bytes from each of `clients`. `direction` is that of the client's record.
    fn rank_clients(
        clients: impl Iterator<Item = String>,
        server: &str,
        direction: Direction,
        start_ms: u64,
    ) -> ServerRanking {
        let parse_endpoint = |text: &str, port| Endpoint {
            address: text.parse::<IpAddr>().unwrap().into(),
            port,
        };
        let records = Vec::from_iter(clients.flat_map(|client| {
            let client = parse_endpoint(&client, 50_000);
            let server = parse_endpoint(server, 443);
            let base = Record {
                start_ms,
                end_ms: start_ms,
                protocol: 6,
                byte_count: 100,
                ..Record::default()
            };
            let request = Record {
                source: client,
                destination: server,
                direction,
                server_name: b"a.example.com",
                ..base
            };
            [
                request,
                Record {
                    source: server,
                    destination: client,
                    ..base
                },
            ]
        }));
        let mut keys = KeySample::default();
        records.iter().for_each(|record| keys.add_record(1, record));
        let mut sample = RecordSample::new(keys);
        let mut selector = RecordSelector::new(1, &sample.list_key_hashes(), 0..100);
        records.iter().for_each(|record| selector.add_record(record));
        sample.add_page(&selector.encode_page()).unwrap();
        let rules = RuleSet::parse(&format!("[[rule]]\nlabel = 'tunnel'\n{}", describe_port((47, 0)).1)).unwrap();
        let schedule = [(0, Arc::new(rules))].into();
        let settings = JoinSettings::default();
        let scope = BreakdownScope {
            label: "other".into(),
            application: None,
            range_ms: 0..100,
            uncertain_until_ms: 9,
            settings,
            schedule,
        };
        rank_servers(&sample, &scope)
    }

    #[test]
    fn entries_that_could_identify_a_subscriber_are_omitted() {
        for (client_pattern, client_count, server, direction, expected_counts) in [
            ("10.0.0.N", 20, "192.0.2.1", Direction::Out, [1, 1, 1]),
            ("10.0.0.N", 19, "192.0.2.1", Direction::Out, [0, 0, 0]),
            ("10.0.0.N", 20, "192.0.2.1", Direction::In, [0, 0, 1]),
            ("10.0.0.N", 20, "192.0.2.1", Direction::Unknown, [0, 0, 1]),
            ("10.0.0.N", 40, "10.0.0.7", Direction::Out, [0, 0, 1]),
            ("10.0.0.N", 20, "10.0.0.200", Direction::Out, [1, 0, 1]),
            ("2001:db8:0:N::1", 20, "2001:db8:ffff::1", Direction::Out, [0, 0, 0]),
            ("2001:db8:N::1", 20, "2001:db8:ffff::1", Direction::Out, [1, 1, 1]),
        ] {
            let clients = (0..client_count).map(|index: i128| client_pattern.replace('N', &index.to_string()));
            let ranking = rank_clients(clients, server, direction, 10);
            let counts = [&ranking.domains, &ranking.prefixes, &ranking.ports].map(Vec::len);
            assert_eq!(
                (counts, ranking.examined_bytes),
                (expected_counts, 200 * client_count),
                "{client_pattern} {server} {direction:?}"
            );
        }
    }

    #[test]
    fn flow_whose_head_can_precede_the_scan_is_unexamined() {
        let ranking = rank_clients(["10.0.0.1".to_owned()].into_iter(), "192.0.2.1", Direction::Out, 9);
        assert_eq!((ranking.examined_bytes, ranking.unexamined_bytes), (0, 200));
    }

    #[test]
    fn registered_domain_never_has_a_host_name_or_address() {
        for (name, expected) in [
            ("a.b.example.co.uk", "example.co.uk"),
            ("alice.duckdns.org", "duckdns.org"),
            ("ec2-10-0-0-1.eu-west-1.compute.amazonaws.com", "amazonaws.com"),
        ] {
            assert_eq!(find_registered_domain(name.as_bytes()), Some(expected));
        }
        for name in [
            "",
            "com",
            ".com",
            "10.0.0.1",
            "[2001:db8::1]",
            "10-0-0-1.com",
            "1.0.0.10.in-addr.arpa",
            "nas.local",
            "a\"b.com",
        ] {
            assert_eq!(find_registered_domain(name.as_bytes()), None, "{name}");
        }
    }
}
