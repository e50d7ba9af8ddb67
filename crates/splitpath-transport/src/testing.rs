//! Loopback endpoints for the tests of other crates.

use crate::{Authority, Credential, TcpNetwork, bind_listener, serve_requests};
use splitpath_runtime::{Environment, Peer, Router, os};
use std::sync::{Arc, LazyLock};

static CREDENTIAL: LazyLock<Credential> = LazyLock::new(|| {
    let pem =
        Authority::generate().and_then(|authority| authority.issue_credential(&Peer::Node("test".into()), &[], 1));
    pem.and_then(|pem| Credential::from_pem(&pem))
        .expect("cannot create a credential")
});

/// Serves a new router on a free loopback port until the runtime stops. Also returns its environment and address.
pub async fn start_endpoint() -> (Environment, Router, String) {
    serve_router(Router::default()).await
}

/// Like [`start_endpoint`], for an existing `router`.
pub async fn serve_router(router: Router) -> (Environment, Router, String) {
    let listener = bind_listener("127.0.0.1:0").await.expect("no free loopback port");
    let address = listener.local_addr().expect("the listener has no address").to_string();
    tokio::spawn(serve_requests(listener, CREDENTIAL.clone(), router.clone()));
    let network = TcpNetwork::new(CREDENTIAL.clone()).with_local_router(address.clone(), router.clone());
    (os::create_environment(Arc::new(network)), router, address)
}
