//! Calls and frames over real loopback sockets.

use bytes::Bytes;
use proptest::collection::vec;
use proptest::prelude::*;
use proptest::test_runner::RngSeed;
use serde::{Deserialize, Serialize};
use splitpath_runtime::{Message, Request, RpcError, define_rpc, get_limits};
use splitpath_transport::frame::{RpcFrame, read_frame, write_frame};
use splitpath_transport::testing::start_endpoint;
use std::time::Duration;

const TIMEOUT: Duration = Duration::from_secs(60);

#[derive(Serialize, Deserialize)]
struct Echo(usize);

define_rpc!(Echo => usize, method = 9, lane = Bulk, access = Node);

#[tokio::test]
async fn concurrent_calls_get_their_own_responses() {
    let (client, ..) = start_endpoint().await;
    let (_, router, address) = start_endpoint().await;
    router.register_body_handler(|request: Request<Echo>| async move {
        anyhow::ensure!(request.header.0 > 0, "index is 0");
        tokio::time::sleep(Duration::from_millis(request.header.0 as u64 % 7)).await;
        Ok((request.header.0, vec![request.body]))
    });
    let check_call = async |index: usize| {
        let body = Bytes::from(vec![index as u8; index * 10_000]);
        assert_eq!(
            client
                .call_with_body(&address, &Echo(index), vec![body.clone()], TIMEOUT)
                .await,
            Ok((index, body))
        );
    };
    futures::future::join_all((1..50).map(|index| check_call(index * 2))).await;

    assert_eq!(
        client.call(&address, &Echo(0), TIMEOUT).await,
        Err(RpcError::Failed("index is 0".to_owned()))
    );
    let oversized = vec![Bytes::from(vec![0; get_limits().max_body_bytes + 1])];
    assert!(matches!(
        client.call_with_body(&address, &Echo(1), oversized, TIMEOUT).await,
        Err(RpcError::Permanent(_))
    ));
}

#[derive(Serialize, Deserialize)]
struct CancellableQuery;

impl splitpath_runtime::Rpc for CancellableQuery {
    const METHOD: u16 = 1600;
    const LANE: splitpath_runtime::Lane = splitpath_runtime::Lane::Bulk;
    const ACCESS: splitpath_runtime::Access = splitpath_runtime::Access::Node;
    const IS_CANCELLABLE: bool = true;
    type Response = ();
}

#[tokio::test]
async fn cancellable_handler_is_dropped_when_its_caller_disconnects() {
    let (client, ..) = start_endpoint().await;
    let (_, router, address) = start_endpoint().await;
    let (start_sender, mut starts) = tokio::sync::mpsc::unbounded_channel();
    router.register_handler(move |_: Request<CancellableQuery>| {
        let (mut sender, receiver) = tokio::sync::oneshot::channel::<()>();
        start_sender.send(receiver).unwrap();
        async move {
            sender.closed().await;
            Ok(())
        }
    });
    let handler_end = tokio::select! {
        result = client.call(&address, &CancellableQuery, TIMEOUT) => panic!("{result:?}"),
        receiver = starts.recv() => receiver.unwrap(),
    };
    drop(client);
    assert!(tokio::time::timeout(TIMEOUT, handler_end).await.is_ok());
}

#[tokio::test]
async fn oversized_frame_is_refused_from_its_prefix() {
    let prefix = [1, 0, 9, 0, 1, 0, 0, 0, 0, 0, 0, 0, 255, 255, 255, 255];
    assert!(
        read_frame(&mut &prefix[..])
            .await
            .unwrap_err()
            .to_string()
            .contains("exceeds its limit")
    );
}

proptest! {
    #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), ..ProptestConfig::default() })]

    #[test]
    fn frame_round_trips_and_truncation_fails(
        method: u16, call_id: u32, header: Vec<u8>, lengths in vec(0..100_000usize, 0..5), cut: prop::sample::Index,
    ) {
        let body: Vec<Bytes> = lengths.iter().map(|&length| vec![length as u8; length].into()).collect();
        let frame = RpcFrame { method, call_id, message: Message { header: header.into(), body } };
        tokio::runtime::Builder::new_current_thread().enable_time().build()?.block_on(async {
            let mut encoded = Vec::new();
            write_frame(&mut encoded, &frame).await.unwrap();
            let decoded = read_frame(&mut &encoded[..]).await.unwrap();
            assert_eq!((decoded.method, decoded.call_id, decoded.message.header), (method, call_id, frame.message.header));
            assert_eq!(decoded.message.body.concat(), frame.message.body.concat());
            assert!(read_frame(&mut &encoded[..cut.index(encoded.len())]).await.is_err());
        });
    }
}

#[tokio::test]
async fn closed_port_gives_a_refusal() {
    let (client, ..) = start_endpoint().await;
    // A bound socket keeps the port from other tests, and refuses connections because it does not listen.
    let socket = tokio::net::TcpSocket::new_v4().unwrap();
    socket.bind("127.0.0.1:0".parse().unwrap()).unwrap();
    let address = socket.local_addr().unwrap().to_string();
    let error = client.call(&address, &Echo(1), TIMEOUT).await.unwrap_err();
    assert!(matches!(error, RpcError::Refused(_)) && error.is_unreachable() && !error.is_permanent());
}
