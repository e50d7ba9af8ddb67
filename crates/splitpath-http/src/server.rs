//! HTTP connections: TLS, and limits on their number, size and time.

use crate::access::REQUEST_TIMEOUT;
use crate::local_user::ClientSocket;
use anyhow::Result;
use axum::Router;
use hyper::Request;
use hyper::body::Incoming;
use hyper::server::conn::http1;
use hyper::service::{Service, service_fn};
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::service::TowerToHyperService;
use splitpath_transport::{HANDSHAKE_TIMEOUT, TlsAcceptor, accept_connections, set_send_timeout};
use std::convert::Infallible;
use std::time::Duration;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::TcpListener;
use tokio::sync::watch;
use tokio::time::timeout;

const MAX_CONNECTIONS: usize = 512;
const MAX_HEADER_BYTES: usize = 32 << 10;
/// Also closes an idle connection.
const HEADER_TIMEOUT: Duration = Duration::from_secs(20);

/// Serves `router` over HTTPS, or over plain HTTP without `acceptor`.
pub async fn serve_http(
    listener: TcpListener,
    acceptor: Option<watch::Receiver<TlsAcceptor>>,
    router: Router,
) -> Infallible {
    accept_connections(listener, MAX_CONNECTIONS, move |socket| {
        let acceptor = acceptor.as_ref().map(|acceptor| acceptor.borrow().clone());
        let router = router.clone();
        async move {
            // A client, such as a pager, may stop reading a download.
            set_send_timeout(&socket.socket, REQUEST_TIMEOUT)?;
            let client = ClientSocket::from_accepted(&socket.socket)?;
            match acceptor {
                Some(acceptor) => {
                    serve_connection(
                        timeout(HANDSHAKE_TIMEOUT, acceptor.accept(socket)).await??,
                        client,
                        router,
                    )
                    .await
                }
                None => serve_connection(socket, client, router).await,
            }
        }
    })
    .await
}

async fn serve_connection(
    stream: impl AsyncRead + AsyncWrite + Unpin,
    client: ClientSocket,
    router: Router,
) -> Result<()> {
    let mut builder = http1::Builder::new();
    builder
        .timer(TokioTimer::new())
        .header_read_timeout(HEADER_TIMEOUT)
        .max_buf_size(MAX_HEADER_BYTES);
    let service = TowerToHyperService::new(router);
    let service = service_fn(move |mut request: Request<Incoming>| {
        request.extensions_mut().insert(client.clone());
        service.call(request)
    });
    Ok(builder.serve_connection(TokioIo::new(stream), service).await?)
}
