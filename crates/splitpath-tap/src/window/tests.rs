use super::*;

const INCARNATION: u64 = 7;

fn list_destinations(nodes: &[NodeId]) -> Vec<Destination> {
    nodes
        .iter()
        .map(|&node| Destination {
            node,
            address: format!("node-{node}"),
            zone: None,
            is_remote: false,
            is_home: false,
        })
        .collect()
}

/// Returns a window whose nodes 1, 2 and 3 are idle and authoritative.
fn create_window(now: Instant) -> SendWindow {
    create_window_with(&list_destinations(&[1, 2, 3]), now)
}

fn create_window_with(destinations: &[Destination], now: Instant) -> SendWindow {
    let mut window = SendWindow::new(StreamId { tap: 0, epoch: 0 }, SavedPrefix::default());
    window.set_destinations(destinations, now);
    for expected_incarnation in [None, Some(INCARNATION)] {
        let requests = window.take_requests(now);
        assert_eq!(requests.len(), destinations.len());
        for request in requests {
            assert_eq!(request.header.known_incarnation, expected_incarnation);
            window.record_acknowledgement(request.request_id, INCARNATION, 0, now);
        }
    }
    window
}

fn send_batch(window: &mut SendWindow, watermark_ms: u64, now: Instant) -> Vec<OutgoingRequest> {
    let mut batch = Batch::default();
    batch.header.watermark_ms = watermark_ms;
    window.push_batch(PendingBatch {
        batch,
        record_count: 0,
        completed_fraction: None,
        input_age: Duration::ZERO,
        scheduled_at: now,
    });
    window.take_requests(now)
}

fn count_batches_by_node(requests: &[OutgoingRequest]) -> Vec<(NodeId, usize)> {
    requests
        .iter()
        .map(|request| (request.header.node, request.header.headers.len()))
        .collect()
}

#[test]
fn saves_after_two_acknowledgements_and_announces_a_completed_slice() {
    let now = Instant::now();
    let mut window = create_window(now);
    let requests = send_batch(&mut window, SLICE_MS, now);
    assert_eq!(count_batches_by_node(&requests), [(1, 1), (2, 1)]);
    window.record_acknowledgement(requests[0].request_id, INCARNATION, 1, now);
    assert!(window.pop_saved_batch().is_none());
    window.record_acknowledgement(requests[1].request_id, INCARNATION, 1, now);
    assert!(window.pop_saved_batch().is_some());
    assert_eq!(
        count_batches_by_node(&window.take_requests(now)),
        [(1, 0), (2, 0), (3, 0)]
    );
}

#[test]
fn hedges_to_the_third_node_after_the_delay() {
    let now = Instant::now();
    let mut window = create_window(now);
    let requests = send_batch(&mut window, 0, now);
    window.record_acknowledgement(requests[1].request_id, INCARNATION, 1, now);
    assert_eq!(window.get_next_deadline(now), now + HEDGE_DELAY);
    assert!(window.take_requests(now + HEDGE_DELAY / 2).is_empty());
    assert_eq!(
        count_batches_by_node(&window.take_requests(now + HEDGE_DELAY)),
        [(3, 1)]
    );
}

#[test]
fn hedges_twice_within_half_a_second() {
    let now = Instant::now();
    let mut window = create_window_with(&list_destinations(&[1, 2, 3, 4]), now);
    let requests = send_batch(&mut window, 0, now);
    window.record_acknowledgement(requests[0].request_id, INCARNATION, 1, now);
    assert_eq!(
        count_batches_by_node(&window.take_requests(now + HEDGE_DELAY)),
        [(3, 1)]
    );
    assert_eq!(
        count_batches_by_node(&window.take_requests(now + Duration::from_millis(300))),
        [(4, 1)]
    );
}

#[test]
fn hedge_keeps_the_copies_in_two_zones() {
    let now = Instant::now();
    let mut destinations = list_destinations(&[1, 2, 3, 4]);
    destinations
        .iter_mut()
        .for_each(|destination| destination.zone = Some((destination.node % 2).to_string()));
    let mut window = create_window_with(&destinations, now);
    let requests = send_batch(&mut window, 0, now);
    let later = now + HEDGE_DELAY;
    let hedges = window.take_requests(later);
    assert_eq!(count_batches_by_node(&hedges), [(3, 1), (4, 1)]);
    for request in [&requests[0], &hedges[0]] {
        window.record_acknowledgement(request.request_id, INCARNATION, 1, later);
    }
    assert!(window.pop_saved_batch().is_none() && window.take_requests(later).is_empty());
    assert_eq!(window.find_only_reachable_zone(now + ZONE_TIMEOUT), None);
    assert_eq!(
        window.find_only_reachable_zone(later + ZONE_TIMEOUT).as_deref(),
        Some("1")
    );
    window.record_failure(
        requests[1].request_id,
        &RpcError::Failed("the disk is full".into()),
        later,
    );
    let zones = [ZONE_TIMEOUT, REFUSING_ZONE_TIMEOUT].map(|timeout| window.find_only_reachable_zone(later + timeout));
    assert_eq!(zones, [None, Some("1".to_owned())]);
    window.record_acknowledgement(hedges[1].request_id, INCARNATION, 1, later);
    assert!(window.pop_saved_batch().is_some());
}

#[test]
fn only_a_node_that_alone_stays_silent_is_failing() {
    let now = Instant::now();
    let mut window = create_window(now);
    let requests = send_batch(&mut window, 0, now);
    assert!(window.list_failing_nodes(now + SILENCE_THRESHOLD).is_empty());
    window.record_acknowledgement(requests[1].request_id, INCARNATION, 1, now);
    assert!(window.list_failing_nodes(now + SILENCE_THRESHOLD / 2).is_empty());
    assert_eq!(window.list_failing_nodes(now + SILENCE_THRESHOLD), [1]);
}

#[test]
fn hedges_a_large_request_later_but_within_half_a_second() {
    let now = Instant::now();
    let mut window = create_window(now);
    let batch = Batch {
        payload: vec![0; get_limits().target_transfer_bytes].into(),
        ..Batch::default()
    };
    window.push_batch(PendingBatch {
        batch,
        record_count: 0,
        completed_fraction: None,
        input_age: Duration::ZERO,
        scheduled_at: now,
    });
    let requests = window.take_requests(now);
    window.record_acknowledgement(requests[1].request_id, INCARNATION, 1, now);
    assert!(window.take_requests(now + 2 * HEDGE_DELAY).is_empty());
    assert_eq!(
        count_batches_by_node(&window.take_requests(now + Duration::from_millis(450))),
        [(3, 1)]
    );
}

#[test]
fn replaces_a_failed_node_without_delay() {
    let now = Instant::now();
    let mut window = create_window(now);
    let requests = send_batch(&mut window, 0, now);
    window.record_failure(
        requests[0].request_id,
        &RpcError::Unreachable("connection refused".into()),
        now,
    );
    assert_eq!(count_batches_by_node(&window.take_requests(now)), [(3, 1)]);
}

#[test]
fn discards_the_acknowledgements_of_an_earlier_incarnation() {
    let now = Instant::now();
    let mut window = create_window(now);
    let requests = send_batch(&mut window, 0, now);
    window.record_acknowledgement(requests[0].request_id, INCARNATION, 1, now);
    let later = now + HEARTBEAT_INTERVAL;
    let heartbeat = window
        .take_requests(later)
        .into_iter()
        .find(|request| request.header.node == 1)
        .unwrap();
    window.record_acknowledgement(heartbeat.request_id, INCARNATION + 1, 0, later);
    window.record_acknowledgement(requests[1].request_id, INCARNATION, 1, later);
    assert!(window.pop_saved_batch().is_none());
}

#[test]
fn ignores_the_acknowledgement_of_a_removed_node() {
    let now = Instant::now();
    let mut window = create_window(now);
    let requests = send_batch(&mut window, 0, now);
    window.set_destinations(&list_destinations(&[2, 3, 4]), now);
    for request in requests {
        window.record_acknowledgement(request.request_id, INCARNATION, 1, now);
    }
    assert!(window.pop_saved_batch().is_none());
}

#[test]
fn is_full_at_the_batch_limit() {
    let now = Instant::now();
    let mut window = create_window(now);
    for _ in 0..MAX_WINDOW_BATCHES {
        assert!(!window.is_full());
        send_batch(&mut window, 0, now);
    }
    assert!(window.is_full());
}

#[test]
fn capacity_grows_with_the_saved_bytes() {
    let now = Instant::now();
    let mut window = create_window(now);
    let batch = Batch {
        payload: vec![0; MIN_WINDOW_BYTES].into(),
        ..Batch::default()
    };
    let create_batch = || PendingBatch {
        batch: batch.clone(),
        record_count: 0,
        completed_fraction: None,
        input_age: Duration::ZERO,
        scheduled_at: now,
    };
    window.push_batch(create_batch());
    assert!(window.is_full());
    for request in window.take_requests(now) {
        window.record_acknowledgement(request.request_id, INCARNATION, 1, now);
    }
    assert!(window.pop_saved_batch().is_some());
    window.push_batch(create_batch());
    assert!(!window.is_full());
}

#[test]
fn an_accepted_heartbeat_does_not_end_a_series_of_failures() {
    let now = Instant::now();
    let mut window = create_window(now);
    let request_id = send_batch(&mut window, 0, now)[0].request_id;
    window.record_failure(request_id, &RpcError::Failed("the disk is full".into()), now);
    for (time, expected_count) in [
        (now + RetryPolicy::URGENT.get_delay(Duration::ZERO), 1),
        (now + DEMOTION_DURATION, 0),
    ] {
        let request = window
            .take_requests(time)
            .into_iter()
            .find(|request| request.header.node == 1)
            .unwrap();
        window.record_acknowledgement(request.request_id, INCARNATION, 0, time);
        assert_eq!(window.list_failures().count(), expected_count);
    }
}
