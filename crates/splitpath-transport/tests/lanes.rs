//! Requests run on the thread of their lane.

use serde::{Deserialize, Serialize};
use splitpath_runtime::os::{start_event_loop, start_lane_threads};
use splitpath_runtime::{Request, Router, Rpc, define_rpc};
use splitpath_transport::testing::{serve_router, start_endpoint};
use std::time::Duration;

const TIMEOUT: Duration = Duration::from_secs(60);

#[derive(Serialize, Deserialize)]
struct Vote;
#[derive(Serialize, Deserialize)]
struct Append;
#[derive(Serialize, Deserialize)]
struct Fetch;

define_rpc!(Vote => String, method = 10, lane = Consensus, access = Node);
define_rpc!(Append => String, method = 11, lane = Save, access = Node);
define_rpc!(Fetch => String, method = 12, lane = Bulk, access = Node);

async fn get_thread_name<R: Rpc>(_: Request<R>) -> anyhow::Result<String> {
    Ok(std::thread::current().name().unwrap().to_owned())
}

#[tokio::test]
async fn raft_and_saves_are_answered_while_the_main_thread_is_blocked() {
    let main_runtime = start_event_loop("node-main").unwrap();
    let lane_runtimes = main_runtime
        .spawn(async { start_lane_threads(8).unwrap() })
        .await
        .unwrap();
    let router = Router::default().with_lane_runtimes(lane_runtimes);
    let (node, router, address) = start_event_loop("accept")
        .unwrap()
        .spawn(serve_router(router))
        .await
        .unwrap();
    let (client, ..) = start_endpoint().await;
    // This opens the connection before the lane of its method is known.
    assert!(client.call(&address, &Append, TIMEOUT).await.is_err());
    router.register_handler(get_thread_name::<Vote>);
    router.register_handler(get_thread_name::<Append>);
    router.register_handler(get_thread_name::<Fetch>);

    let (blocking_sender, receiver) = std::sync::mpsc::sync_channel(0);
    main_runtime.spawn(async move { receiver.iter().count() });
    blocking_sender.send(()).unwrap();
    for caller in [&client, &node] {
        assert_eq!(caller.call(&address, &Vote, TIMEOUT).await.unwrap(), "consensus");
        assert_eq!(caller.call(&address, &Append, TIMEOUT).await.unwrap(), "save");
    }
    drop(blocking_sender);
    assert_eq!(client.call(&address, &Fetch, TIMEOUT).await.unwrap(), "node-main");
}
