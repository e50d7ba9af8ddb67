//! Accepts HTTP connections.

use axum::Router;
use tokio::net::TcpListener;

/// Serves `router` on `listener` until the future is dropped.
pub async fn serve_http(listener: TcpListener, router: Router) -> std::io::Result<()> {
    axum::serve(listener, router).await
}
