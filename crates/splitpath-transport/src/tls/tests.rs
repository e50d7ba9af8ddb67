//! Connections between releases that offer different cluster versions.

use super::*;
use crate::{Authority, TcpNetwork, bind_listener, serve_requests};
use splitpath_runtime::{Lane, Message, Network, Peer, Router};

const ACCEPTED: &str = "method 0 is unknown";
const INCOMPATIBLE: &str = "the node runs an incompatible release";

fn create_credential(pem: &str, versions: &[u8]) -> Credential {
    let credential = Credential::from_pem(pem).unwrap();
    let mut endpoints = credential.current.write();
    let mut client = ClientConfig::clone(endpoints.connector.config());
    let mut server = ServerConfig::clone(endpoints.acceptor.config());
    client.alpn_protocols = versions
        .iter()
        .map(|version| format!("splitpath/{version}").into_bytes())
        .collect();
    server.alpn_protocols = client.alpn_protocols.clone();
    (endpoints.connector, endpoints.acceptor) = (Arc::new(client).into(), Arc::new(server).into());
    credential.clone()
}

#[tokio::test]
async fn only_a_client_that_supports_the_cluster_version_reaches_the_router() {
    let pem = Authority::generate()
        .unwrap()
        .issue_credential(&Peer::Node("test".into()), &[], 1)
        .unwrap();
    let cases: [(&[u8], &[u8], u8, &str); 7] = [
        (&[4], &[5, 4], 4, ACCEPTED),
        (&[5, 4], &[4], 4, ACCEPTED),
        (&[5, 4], &[5, 4], 5, ACCEPTED),
        (
            &[4],
            &[5, 4],
            5,
            "needs cluster version 5, but this program supports at most 4",
        ),
        // This client would itself refuse a connection without a name, so here both ends name version 1.
        (
            &[1],
            &[2, 1],
            0,
            "needs cluster version 4, but this program supports at most 1",
        ),
        (&[2], &[], 1, INCOMPATIBLE),
        (&[2], &[4, 3], 3, INCOMPATIBLE),
    ];
    for (client_versions, node_versions, cluster_version, expected) in cases {
        let listener = bind_listener("127.0.0.1:0").await.unwrap();
        let router = Router::default();
        let address = listener.local_addr().unwrap().to_string();
        router.get_version_gate().set_cluster_version(cluster_version);
        tokio::spawn(serve_requests(listener, create_credential(&pem, node_versions), router));
        let network = TcpNetwork::new(create_credential(&pem, client_versions));
        let error = network
            .send_request(&address, Lane::Control, 0, Box::new(|_| Ok(Message::default())))
            .await
            .unwrap_err();
        assert!(
            error.to_string().contains(expected) && !error.is_permanent(),
            "{client_versions:?}: {error}"
        );
    }
}
