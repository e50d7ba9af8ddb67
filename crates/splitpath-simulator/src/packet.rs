//! A request or response in transit.

use crate::machine::MachineIndex;
use splitpath_runtime::{Message, Peer, RpcError};
use tokio::sync::oneshot;

type Reply = oneshot::Sender<Result<Message, RpcError>>;

pub(crate) struct Packet {
    pub source: MachineIndex,
    pub destination: MachineIndex,
    pub payload: Payload,
    pub reply: Reply,
}

#[derive(Clone)]
pub(crate) enum Payload {
    Request { peer: Peer, method: u16, message: Message },
    Response(Result<Message, RpcError>),
}
