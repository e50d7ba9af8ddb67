//! The simulated network: delays, reorders, loses and duplicates requests and responses.

use crate::machine::MachineIndex;
use crate::packet::{Packet, Payload};
use crate::world::{SharedWorld, World};
use futures::FutureExt;
use futures::future::BoxFuture;
use splitpath_runtime::memory::MemoryDisk;
use splitpath_runtime::{Lane, Message, NEWEST_CLUSTER_VERSION, Network, Peer, RequestEncoder, Router, RpcError};
use tokio::sync::oneshot;

pub(crate) fn format_address(machine: MachineIndex) -> String {
    format!("machine:{machine}")
}

fn parse_address(address: &str) -> Option<MachineIndex> {
    address.strip_prefix("machine:")?.parse().ok()
}

/// One process's access to the network.
pub(crate) struct SimulatedNetwork {
    pub world: SharedWorld,
    pub machine: MachineIndex,
    pub peer: Peer,
    /// A process whose disk has stopped is dead, although it runs until the end of the tick. It sends nothing.
    pub disk: MemoryDisk,
}

impl Network for SimulatedNetwork {
    fn send_request<'a>(
        &'a self,
        address: &'a str,
        _lane: Lane,
        method: u16,
        encode_request: RequestEncoder<'a>,
    ) -> BoxFuture<'a, Result<Message, RpcError>> {
        async move {
            if address.is_empty() {
                return Err(RpcError::Unreachable("the member has no address".into()));
            }
            let destination = parse_address(address).expect("only simulated machines have addresses");
            let (reply, response) = oneshot::channel();
            let payload = Payload::Request {
                peer: self.peer.clone(),
                method,
                message: encode_request(NEWEST_CLUSTER_VERSION)?,
            };
            if !self.disk.has_stopped() {
                self.world.lock().send_packet(Packet {
                    source: self.machine,
                    destination,
                    payload,
                    reply,
                });
            }
            match response.await {
                Ok(result) => result,
                Err(_) => std::future::pending().await,
            }
        }
        .boxed()
    }
}

impl World {
    fn send_packet(&mut self, packet: Packet) {
        const MAX_DUPLICATE_DELAY_MS: u64 = 5000;
        let now_ms = self.now_ms;
        self.packet_hasher.update(&now_ms.to_le_bytes());
        if let Payload::Request { message, .. } | Payload::Response(Ok(message)) = &packet.payload {
            self.packet_hasher.update(&message.header);
        }
        let ends = [packet.source, packet.destination].map(|machine| &self.machines[machine]);
        let max_delay_ms: u64 = ends.iter().map(|end| end.max_network_delay_ms.get_value(now_ms)).sum();
        let fault_probability: f64 = ends
            .iter()
            .map(|end| end.packet_fault_probability.get_value(now_ms))
            .sum();
        if self.random.f64() < fault_probability {
            let duplicate = Packet {
                payload: packet.payload.clone(),
                reply: oneshot::channel().0,
                ..packet
            };
            self.schedule_packet(duplicate, now_ms, MAX_DUPLICATE_DELAY_MS);
        }
        if self.random.f64() >= fault_probability {
            self.schedule_packet(packet, now_ms, max_delay_ms);
        }
    }

    fn schedule_packet(&mut self, packet: Packet, earliest_ms: u64, max_delay_ms: u64) {
        const MAX_JITTER_MS: u64 = 6;
        self.packet_count += 1;
        let delivery_ms = earliest_ms + self.random.u64(..=max_delay_ms + MAX_JITTER_MS);
        self.packets.insert((delivery_ms, self.packet_count), packet);
    }

    /// Returns the next packet that arrives now, and its number. A blocked one is lost, or retransmitted later.
    pub fn receive_packet(&mut self) -> Option<(u64, Packet)> {
        let responses = std::mem::take(&mut self.responses).into_values();
        responses
            .filter(|(_, is_sent)| *is_sent)
            .for_each(|(packet, _)| self.send_packet(packet));
        loop {
            let ((_, number), packet) = self
                .packets
                .first_entry()
                .filter(|entry| entry.key().0 <= self.now_ms)?
                .remove_entry();
            let blocked_until_ms = self
                .blocked_until_ms
                .get(&(packet.source, packet.destination))
                .copied()
                .unwrap_or(0);
            if blocked_until_ms <= self.now_ms {
                return Some((number, packet));
            }
            if self.random.bool() {
                self.schedule_packet(packet, blocked_until_ms, 500);
            }
        }
    }
}

/// Sends a response when dropped. Unless a handler has set one, it is the error of a closed connection.
struct Responder {
    world: SharedWorld,
    request_number: u64,
    packet: Option<Packet>,
}

impl Drop for Responder {
    fn drop(&mut self) {
        let mut world = self.world.lock();
        let is_powered = |packet: &Packet| !world.machines[packet.source].is_powered_off.get_value(world.now_ms);
        if let Some(packet) = self.packet.take() {
            let is_sent = is_powered(&packet);
            world.responses.insert(self.request_number, (packet, is_sent));
        }
    }
}

/// A node that accepts requests.
pub(crate) struct Listener<'a> {
    pub runtime: &'a tokio::runtime::Runtime,
    pub router: &'a Router,
    pub disk: &'a MemoryDisk,
}

/// Completes the call of a response, or starts the handler of a request.
pub(crate) fn deliver_packet(world: &SharedWorld, number: u64, packet: Packet, listener: Option<Listener>) {
    let Packet {
        source,
        destination,
        payload,
        reply,
    } = packet;
    let (peer, method, message) = match payload {
        Payload::Response(result) => return drop(reply.send(result)),
        Payload::Request { peer, method, message } => (peer, method, message),
    };
    let payload = Payload::Response(Err(match listener {
        Some(_) => RpcError::Unreachable("the connection was closed".into()),
        None => RpcError::Refused("the connection was refused".into()),
    }));
    let packet = Some(Packet {
        source: destination,
        destination: source,
        payload,
        reply,
    });
    let mut responder = Responder {
        world: world.clone(),
        request_number: number,
        packet,
    };
    let Some(listener) = listener else { return };
    let router = listener.router.clone();
    let disk = listener.disk.clone();
    listener.runtime.spawn(async move {
        let result = router
            .dispatch_request(peer, NEWEST_CLUSTER_VERSION, method, message)
            .await;
        tracing::trace!(
            "method {method} from machine {source}: error {:?}",
            result.as_ref().err()
        );
        if let Some(packet) = responder.packet.as_mut().filter(|_| !disk.has_stopped()) {
            packet.payload = Payload::Response(result);
        }
        drop(responder);
    });
}
