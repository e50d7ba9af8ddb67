//! The encodings of live flows in checkpoints, with and without a digest secret.

use crate::harness::{
    DIGEST_SECRET, END_MS, HASH_SEED, POLICY, START_MS, TestRecord, create_joiner, create_policy, process_records,
};
use crate::strategies::parse_endpoint;
use bytes::Bytes;
use splitpath_join::reference_model::compute_totals;
use splitpath_join::{DigestSecret, JoinError, Joiner, SlicePolicy, filter_checkpoint};
use splitpath_record::protocol::TCP;
use splitpath_record::time::SLICE_MS;
use splitpath_record::{Endpoint, JoinSettings, PartitionSet, Record};

const FLOW_COUNT: u16 = 10_000;
const CHECKPOINT_MS: u64 = START_MS + 4 * SLICE_MS;
const IPV4_ENDPOINTS: [&str; 2] = ["10.0.0.1:1", "10.0.0.9:50000"];
const IPV6_ENDPOINTS: [&str; 2] = ["[2001:db8::1]:1", "[3fff::9]:50000"];

/// Returns a record at `start_ms` from `side` of an open flow to each server port from 1 to `FLOW_COUNT`.
fn build_halves(endpoints: [&str; 2], side: usize, start_ms: u64) -> Vec<TestRecord<'static>> {
    let [server, client] = endpoints.map(parse_endpoint);
    let build_half = |port| Record {
        start_ms,
        end_ms: start_ms,
        protocol: TCP,
        source: [Endpoint { port, ..server }, client][side],
        destination: [client, Endpoint { port, ..server }][side],
        byte_count: port.into(),
        ..Record::default()
    };
    Vec::from_iter((1..=FLOW_COUNT).map(|port| (0, build_half(port))))
}

fn build_flows(endpoints: [&str; 2]) -> Vec<TestRecord<'static>> {
    [0, 1].map(|side| build_halves(endpoints, side, START_MS)).concat()
}

fn create_secret_joiner(secret: Option<DigestSecret>, time_ms: u64) -> Joiner {
    Joiner::new(JoinSettings::default(), HASH_SEED, PartitionSet::all(), time_ms).with_digest_secret(secret)
}

fn join_until_checkpoint(
    secret: Option<DigestSecret>,
    records: &[TestRecord],
    policy: &SlicePolicy,
) -> (Joiner, Bytes) {
    let mut joiner = create_secret_joiner(secret, START_MS);
    process_records(&mut joiner, records, policy);
    joiner.advance_to(CHECKPOINT_MS, policy).unwrap();
    let [part] = Vec::from_iter(joiner.start_checkpoint()).try_into().unwrap();
    (joiner, part.unwrap().1)
}

#[test]
fn idle_flow_takes_25_bytes_in_either_address_family() {
    for endpoints in [IPV4_ENDPOINTS, IPV6_ENDPOINTS] {
        let (joiner, _) = join_until_checkpoint(DIGEST_SECRET, &build_flows(endpoints), &POLICY);
        assert_eq!(joiner.memory_bytes(), 25 * usize::from(FLOW_COUNT));
    }
}

#[test]
fn flows_of_each_version_continue_with_labels_of_any_width() {
    let rules = (1..=FLOW_COUNT).map(|port| format!("[[rule]]\nlabel = 'port-{port}'\nserver_port = [{port}]\n"));
    let policy = create_policy(&String::from_iter(rules));
    for endpoints in [IPV4_ENDPOINTS, IPV6_ENDPOINTS] {
        let (flows, continuations) = (build_flows(endpoints), build_halves(endpoints, 0, CHECKPOINT_MS));
        let records = [&flows[..], &continuations].concat();
        let expected = compute_totals(&records, &JoinSettings::default(), &policy.rules);
        for (secret, expected_version) in [(None, 2), (DIGEST_SECRET, 4)] {
            let (mut writer, part) = join_until_checkpoint(secret, &flows, &policy);
            assert_eq!(part[0], expected_version);
            let mut reader = create_joiner(CHECKPOINT_MS);
            for remainder in 0..2 {
                let selected = filter_checkpoint(&part, HASH_SEED, &PartitionSet::all(), |key| {
                    key.fingerprint % 2 == remainder
                });
                assert_eq!(selected.as_ref().unwrap()[0], expected_version);
                reader.restore(&selected.unwrap()).unwrap();
            }
            assert_eq!(reader.live_flow_count(), usize::from(FLOW_COUNT));
            process_records(&mut reader, &continuations, &POLICY);
            reader.advance_to(END_MS, &POLICY).unwrap();
            let mut totals = writer.take_totals();
            totals.merge(&reader.take_totals());
            assert!(totals == expected, "version {expected_version} of {endpoints:?}");
        }
    }
}

#[test]
fn flows_of_another_secret_are_refused() {
    let (_, part) = join_until_checkpoint(DIGEST_SECRET, &build_flows(IPV6_ENDPOINTS), &POLICY);
    for secret in [None, Some([1; _])] {
        let mut other = create_secret_joiner(secret, CHECKPOINT_MS);
        assert_eq!(other.restore(&part), Err(JoinError::SecretMismatch));
        other.retain(&PartitionSet::default());
        assert_eq!(
            create_joiner(CHECKPOINT_MS).merge(other),
            Err(JoinError::SecretMismatch)
        );
    }
}
