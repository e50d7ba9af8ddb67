//! Typed remote procedure calls: a postcard header and an opaque body.

use crate::Lane;
use bytes::Bytes;
use futures::future::BoxFuture;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use splitpath_limits::{Limits, get_limits};
use splitpath_record::{ClusterVersion, Peer, with_schema_version};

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
    /// A tap or an administrator. The handler also calls [`Authorize::authorize_tap`].
    Tap,
    Admin,
    /// Any authenticated peer.
    Read,
    /// Any authenticated peer but a tap, whose credential is stored at a remote site.
    Confidential,
}

/// Checks what a credential grants.
pub trait Authorize {
    /// Fails unless this peer has `access`.
    fn authorize_access(&self, access: Access) -> Result<(), RpcError>;

    /// Fails unless this peer may act as the tap `tap_name`.
    fn authorize_tap(&self, tap_name: &str) -> Result<(), RpcError>;
}

impl Authorize for Peer {
    fn authorize_access(&self, access: Access) -> Result<(), RpcError> {
        match (self, access) {
            (Self::Node(_), _) | (_, Access::Read) | (Self::Admin(_) | Self::Reader(_), Access::Confidential) => Ok(()),
            (Self::Admin(_), Access::Admin | Access::Tap) | (Self::Tap(_) | Self::Taps(_), Access::Tap) => Ok(()),
            _ => Err(RpcError::Denied(format!(
                "the credential of {self} does not grant {access:?} access"
            ))),
        }
    }

    fn authorize_tap(&self, tap_name: &str) -> Result<(), RpcError> {
        let is_covered = match self {
            Self::Tap(name) => name == tap_name,
            Self::Taps(names) => names.split(',').any(|name| name == tap_name),
            _ => return self.authorize_access(Access::Tap),
        };
        let create_error = || RpcError::Denied(format!("the credential of {self} is not valid for tap {tap_name:?}"));
        is_covered.then_some(()).ok_or_else(create_error)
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
    /// Like `Unreachable`, but the host has answered that no process listens at the address. No peer sends this variant.
    #[error("{0}")]
    Refused(String),
}

impl RpcError {
    /// Returns whether the same request to the same node fails again, until an operator acts.
    pub fn is_permanent(&self) -> bool {
        !(self.is_unreachable() || matches!(self, Self::Failed(_)))
    }

    /// Returns whether the callee has not answered.
    pub fn is_unreachable(&self) -> bool {
        matches!(self, Self::Unreachable(_) | Self::Refused(_))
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
