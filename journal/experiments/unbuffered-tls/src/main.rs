//! Compares the buffered and unbuffered interfaces of rustls in memory, with the buffer sizes of splitpath-transport.

use rustls::client::UnbufferedClientConnection;
use rustls::crypto::ring;
use rustls::pki_types::PrivateKeyDer;
use rustls::unbuffered::ConnectionState;
use rustls::{ClientConfig, RootCertStore, ServerConfig, ServerConnection};
use std::io::{Read, Write};
use std::sync::Arc;
use std::time::{Duration, Instant};

const MESSAGE_BYTES: usize = 512 << 10;
const READ_BUFFER_BYTES: usize = 256 << 10;
const MESSAGE_COUNT: usize = 4000;

/// Handles the complete records in `incoming`, and then encrypts `message` into `outgoing` if that is possible.
fn drive_unbuffered(
    client: &mut UnbufferedClientConnection,
    incoming: &mut Vec<u8>,
    received: &mut Vec<u8>,
    message: &[u8],
    outgoing: &mut [u8],
) -> usize {
    let mut consumed_bytes = 0;
    let mut outgoing_bytes = 0;
    let mut is_idle = false;
    while !is_idle {
        let status = client.process_tls_records(&mut incoming[consumed_bytes..]);
        consumed_bytes += status.discard;
        match status.state.unwrap() {
            ConnectionState::ReadTraffic(mut state) => received.extend(state.next_record().unwrap().unwrap().payload),
            ConnectionState::EncodeTlsData(mut state) => {
                outgoing_bytes += state.encode(&mut outgoing[outgoing_bytes..]).unwrap();
            }
            ConnectionState::TransmitTlsData(state) => state.done(),
            ConnectionState::WriteTraffic(mut state) => {
                outgoing_bytes += state.encrypt(message, &mut outgoing[outgoing_bytes..]).unwrap();
                is_idle = true;
            }
            _ => is_idle = true,
        }
    }
    incoming.drain(..consumed_bytes);
    outgoing_bytes
}

fn receive_buffered(server: &mut ServerConnection, mut incoming: &[u8], received: &mut Vec<u8>) {
    while !incoming.is_empty() {
        server.read_tls(&mut incoming).unwrap();
        if server.process_new_packets().unwrap().plaintext_bytes_to_read() > 0 {
            let mut reader = server.reader();
            let length = std::io::BufRead::fill_buf(&mut reader)
                .map(|chunk| received.write(chunk).unwrap())
                .unwrap();
            std::io::BufRead::consume(&mut reader, length);
        }
    }
}

fn add_duration<T>(total: &mut Duration, operation: impl FnOnce() -> T) -> T {
    let started_at = Instant::now();
    let result = operation();
    *total += started_at.elapsed();
    result
}

#[expect(deprecated, reason = "the product uses the same provider")]
fn main() {
    let mut provider = ring::default_provider();
    provider.cipher_suites = vec![ring::cipher_suite::TLS13_AES_128_GCM_SHA256];
    provider.install_default().unwrap();
    let identity = rcgen::generate_simple_self_signed(["server.invalid".into()]).unwrap();
    let key = PrivateKeyDer::try_from(identity.signing_key.serialize_der()).unwrap();
    let mut roots = RootCertStore::empty();
    roots.add(identity.cert.der().clone()).unwrap();
    let server_config = ServerConfig::builder().with_no_client_auth();
    let server_config = server_config
        .with_single_cert(vec![identity.cert.der().clone()], key)
        .unwrap();
    let client_config = ClientConfig::builder()
        .with_root_certificates(roots)
        .with_no_client_auth();
    let mut server = ServerConnection::new(Arc::new(server_config)).unwrap();
    server.set_buffer_limit(None);
    let server_name = "server.invalid".try_into().unwrap();
    let mut client = UnbufferedClientConnection::new(Arc::new(client_config), server_name).unwrap();

    // Copies to and from `socket` stand for those of the kernel.
    let mut socket = Vec::new();
    let mut outgoing = vec![0; 2 * MESSAGE_BYTES];
    let mut incoming = Vec::new();
    let mut received = Vec::new();
    while server.is_handshaking() || !incoming.is_empty() {
        let length = drive_unbuffered(&mut client, &mut incoming, &mut received, &[], &mut outgoing);
        receive_buffered(&mut server, &outgoing[..length], &mut received);
        while server.write_tls(&mut incoming).unwrap() > 0 {}
    }

    let message = vec![7; MESSAGE_BYTES];
    let mut durations = [Duration::ZERO; 4];
    for _ in 0..MESSAGE_COUNT {
        add_duration(&mut durations[0], || {
            server.writer().write_all(&message).unwrap();
            while server.write_tls(&mut socket).unwrap() > 0 {}
        });
        add_duration(&mut durations[3], || {
            for part in socket.chunks(READ_BUFFER_BYTES) {
                incoming.extend(part);
                drive_unbuffered(&mut client, &mut incoming, &mut received, &[], &mut outgoing);
            }
        });
        socket.clear();
        add_duration(&mut durations[1], || {
            let length = drive_unbuffered(&mut client, &mut incoming, &mut received, &message, &mut outgoing);
            socket.extend(&outgoing[..length]);
        });
        add_duration(&mut durations[2], || {
            for mut part in socket.chunks(READ_BUFFER_BYTES) {
                part.read_to_end(&mut incoming).unwrap();
                receive_buffered(&mut server, &incoming, &mut received);
                incoming.clear();
            }
        });
        assert!(received == message.repeat(2));
        socket.clear();
        received.clear();
    }
    let names = [
        "buffered send",
        "unbuffered send",
        "buffered receive",
        "unbuffered receive",
    ];
    for (name, duration) in names.iter().zip(durations) {
        println!(
            "{name}: {:.3} ns per byte",
            duration.as_nanos() as f64 / (MESSAGE_BYTES * MESSAGE_COUNT) as f64
        );
    }
}
