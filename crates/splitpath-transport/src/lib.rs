//! RPC over mutual TLS: framing, connections and deadlines.

mod authority;
mod buffered_socket;
mod certificate;
mod client;
mod connection;
pub mod frame;
mod negotiation;
mod resolution;
mod revocation;
mod server;
mod socket;
pub mod testing;
mod tls;

pub use authority::{Authority, DEFAULT_VALID_DAYS};
pub use buffered_socket::BufferedSocket;
pub use certificate::CertificateInfo;
pub use client::TcpNetwork;
pub use revocation::{ClusterRevocations, RevocationList};
pub use server::serve_requests;
pub use socket::{accept_connections, bind_listener, set_send_timeout};
pub use tls::{Credential, HANDSHAKE_TIMEOUT, check_expiry, create_https_acceptor};
pub use tokio_rustls::TlsAcceptor;
