//! The listening sockets of a live tap. A service manager can hold them, so that they stay open across a restart.

use anyhow::{Context, Result, bail};
use listenfd::ListenFd;
use splitpath_source::live::LiveInputs;
use std::collections::BTreeMap;
use std::net::{SocketAddr, TcpListener, UdpSocket};

/// Returns inputs with a socket for each address: the one that socket activation has passed, or else a new one.
pub fn open_sockets(udp_addresses: &[SocketAddr], tcp_addresses: &[SocketAddr]) -> Result<LiveInputs> {
    let mut descriptors = ListenFd::from_env();
    let mut inputs = LiveInputs::default();
    let mut udp_sockets = BTreeMap::new();
    let mut tcp_listeners = BTreeMap::new();
    for index in 0..descriptors.len() {
        if let Ok(Some(socket)) = descriptors.take_udp_socket(index) {
            udp_sockets.insert(socket.local_addr()?, socket);
        } else if let Some(listener) = descriptors
            .take_tcp_listener(index)
            .context("expected a UDP or TCP socket")?
        {
            tcp_listeners.insert(listener.local_addr()?, listener);
        }
    }
    for address in udp_addresses {
        match udp_sockets.remove(address) {
            Some(socket) => inputs.inherited_udp_sockets.push(socket),
            None => (inputs.udp_sockets)
                .push(UdpSocket::bind(address).with_context(|| format!("cannot listen on UDP {address}"))?),
        }
    }
    for address in tcp_addresses {
        let listener = tcp_listeners
            .remove(address)
            .map_or_else(|| TcpListener::bind(address), Ok);
        inputs
            .tcp_listeners
            .push(listener.with_context(|| format!("cannot listen on TCP {address}"))?);
    }
    if let Some(address) = udp_sockets.keys().chain(tcp_listeners.keys()).next() {
        bail!("socket activation has passed a socket on {address}, which no --listen-udp or --listen-tcp names");
    }
    for socket in inputs.udp_sockets.iter().chain(&inputs.inherited_udp_sockets) {
        tracing::info!("listening on UDP {}", socket.local_addr()?);
    }
    for listener in &inputs.tcp_listeners {
        tracing::info!("listening on TCP {}", listener.local_addr()?);
    }
    Ok(inputs)
}
