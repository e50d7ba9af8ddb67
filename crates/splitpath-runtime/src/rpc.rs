//! Typed remote procedure calls: a postcard header and an opaque body.

use crate::Lane;
use bytes::Bytes;
use futures::future::BoxFuture;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use splitpath_limits::{Limits, get_limits};
use splitpath_record::with_schema_version;
use std::fmt;

/// Fixes the wire protocol, the Raft commands and their effects.
pub type ClusterVersion = u8;

/// A request type. It may be delivered more than once, or after its caller has timed out.
pub trait Rpc: Serialize + DeserializeOwned + Send + Sync + 'static {
    /// Unique among all request types.
    const METHOD: u16;
    const LANE: Lane;
    const ACCESS: Access;
    /// Whether the handler is dropped when its caller disconnects.
    const IS_CANCELLABLE: bool = false;
    type Response: Serialize + DeserializeOwned + Send + 'static;

    /// Requests of one method and class take about equally long, so they may be answered together.
    fn get_latency_class(&self) -> u64 {
        0
    }

    /// The audit log's entry for a request with [`Access::Admin`].
    fn describe_action(&self) -> String {
        std::any::type_name::<Self>()
            .rsplit("::")
            .next()
            .unwrap_or_default()
            .to_owned()
    }
}

/// Implements [`Rpc`] with the default entry in the audit log.
#[macro_export]
macro_rules! define_rpc {
    ($request:ty => $response:ty, method = $method:literal, lane = $lane:ident, access = $access:ident) => {
        impl $crate::Rpc for $request {
            const METHOD: u16 = $method;
            const LANE: $crate::Lane = $crate::Lane::$lane;
            const ACCESS: $crate::Access = $crate::Access::$access;
            type Response = $response;
        }
    };
}

/// The credential that a request needs. A node may send every request.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Access {
    Node,
    /// A tap or an administrator. The handler also calls [`Peer::authorize_tap`].
    Tap,
    Admin,
    /// Any authenticated peer.
    Read,
    /// Any authenticated peer but a tap, whose credential is stored at a remote site.
    Confidential,
}

/// The authenticated sender of a request, with the name in its credential.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Peer {
    Node(String),
    Tap(String),
    Admin(String),
    Reader(String),
    /// A tap process that feeds several links, with their names separated by commas.
    Taps(String),
}

impl Peer {
    pub fn from_role_and_name(role: &str, name: &str) -> anyhow::Result<Self> {
        let constructors = [Self::Node, Self::Tap, Self::Admin, Self::Reader, Self::Taps];
        let peers = constructors.map(|create_peer| create_peer(name.to_owned()));
        let peer = peers.into_iter().find(|peer| peer.to_role_and_name().0 == role);
        peer.ok_or_else(|| anyhow::anyhow!("unknown role {role:?}"))
    }

    /// Returns the identity of the tap `name`, which also feeds `extra_links`.
    pub fn from_tap_links(name: &str, extra_links: &[String]) -> anyhow::Result<Self> {
        if extra_links.is_empty() {
            return Ok(Self::Tap(name.to_owned()));
        }
        let names = [&[name.to_owned()], extra_links].concat();
        anyhow::ensure!(
            names.iter().all(|name| !name.is_empty() && !name.contains(',')),
            "the names of links that share a credential must not be empty or contain a comma, got {names:?}"
        );
        Ok(Self::Taps(names.join(",")))
    }

    pub fn to_role_and_name(&self) -> (&'static str, &str) {
        match self {
            Self::Node(name) => ("node", name),
            Self::Tap(name) => ("tap", name),
            Self::Admin(name) => ("admin", name),
            Self::Reader(name) => ("reader", name),
            Self::Taps(names) => ("taps", names),
        }
    }

    /// Fails unless this peer has `access`.
    pub fn authorize_access(&self, access: Access) -> Result<(), RpcError> {
        match (self, access) {
            (Self::Node(_), _) | (_, Access::Read) | (Self::Admin(_) | Self::Reader(_), Access::Confidential) => Ok(()),
            (Self::Admin(_), Access::Admin | Access::Tap) | (Self::Tap(_) | Self::Taps(_), Access::Tap) => Ok(()),
            _ => Err(RpcError::Denied(format!(
                "the credential of {self} does not grant {access:?} access"
            ))),
        }
    }

    /// Fails unless this peer may act as the tap `tap_name`.
    pub fn authorize_tap(&self, tap_name: &str) -> Result<(), RpcError> {
        let is_covered = match self {
            Self::Tap(name) => name == tap_name,
            Self::Taps(names) => names.split(',').any(|name| name == tap_name),
            _ => return self.authorize_access(Access::Tap),
        };
        let create_error = || RpcError::Denied(format!("the credential of {self} is not valid for tap {tap_name:?}"));
        is_covered.then_some(()).ok_or_else(create_error)
    }
}

impl fmt::Display for Peer {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        let (role, name) = self.to_role_and_name();
        write!(formatter, "{role} {name:?}")
    }
}

/// A serialized request or response. The parts of `body` arrive concatenated.
#[derive(Clone, Debug, Default)]
pub struct Message {
    pub header: Bytes,
    pub body: Vec<Bytes>,
}

impl Message {
    pub fn encode_value(version: ClusterVersion, value: &impl Serialize, body: Vec<Bytes>) -> Result<Self, RpcError> {
        let header = with_schema_version(version, || postcard::to_vec(value))
            .map_err(|error| RpcError::Malformed(error.to_string()))?;
        let message = Self {
            header: header.into(),
            body,
        };
        Self::check_lengths(message.header.len(), message.get_body_length())?;
        Ok(message)
    }

    pub fn decode_value<T: DeserializeOwned>(mut self, version: ClusterVersion) -> Result<(T, Bytes), RpcError> {
        let value = with_schema_version(version, || postcard::from_bytes(&self.header))
            .map_err(|error| RpcError::Malformed(error.to_string()))?;
        Ok((
            value,
            if self.body.len() == 1 {
                self.body.remove(0)
            } else {
                self.body.concat().into()
            },
        ))
    }

    pub fn get_body_length(&self) -> usize {
        self.body.iter().map(Bytes::len).sum()
    }

    pub fn check_lengths(header_length: usize, body_length: usize) -> Result<(), RpcError> {
        let Limits {
            max_header_bytes,
            max_body_bytes,
            ..
        } = get_limits();
        if header_length > max_header_bytes || body_length > max_body_bytes {
            return Err(RpcError::Permanent(format!(
                "header of {header_length} bytes or body of {body_length} bytes exceeds its limit \
                 ({max_header_bytes} and {max_body_bytes})"
            )));
        }
        Ok(())
    }
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error, Serialize, Deserialize)]
pub enum RpcError {
    /// The connection failed or the call timed out. The request may or may not have been executed.
    #[error("{0}")]
    Unreachable(String),
    /// The handler returned an error, or is not registered yet.
    #[error("{0}")]
    Failed(String),
    /// Retrying with the same credential cannot succeed.
    #[error("access denied: {0}")]
    Denied(String),
    #[error("malformed message: {0}")]
    Malformed(String),
    /// The handler returned a [`PermanentError`](crate::PermanentError), or a message exceeds its size limit.
    #[error("{0}")]
    Permanent(String),
}

impl RpcError {
    /// Returns whether the same request to the same node fails again, until an operator acts.
    pub fn is_permanent(&self) -> bool {
        !matches!(self, Self::Unreachable(_) | Self::Failed(_))
    }
}

/// Encodes a request for the newest version that both ends of its connection support. The response has that version too.
pub type RequestEncoder<'a> = Box<dyn FnOnce(ClusterVersion) -> Result<Message, RpcError> + Send + 'a>;

/// Delivers requests to the [`Router`](crate::Router) at an address (`host:port`), the caller's own included.
pub trait Network: Send + Sync {
    /// The future may never complete. Dropping it abandons the call; a handler that has started still finishes.
    fn send_request<'a>(
        &'a self,
        address: &'a str,
        lane: Lane,
        method: u16,
        encode_request: RequestEncoder<'a>,
    ) -> BoxFuture<'a, Result<Message, RpcError>>;
}
