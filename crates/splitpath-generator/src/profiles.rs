//! The kinds of application in a trace: what their records show, and which rule recognises them.

use crate::ExporterStyle;
use splitpath_record::protocol::{TCP, UDP};

/// A distribution over profiles: an index into [`Profile::weights`].
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Mix {
    Request,
    Short,
    Long,
    Unanswered,
    /// Named services on TCP port 443 only, so that consecutive connections can share a key.
    ReusedKey,
    HotKey,
}

pub(crate) const MIX_COUNT: usize = Mix::HotKey as usize + 1;

/// What distinguishes the services of a profile.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum ServiceIdentity {
    /// The domain `{stem}{number}.example`. Profiles with equal stems share their domains.
    Name,
    Prefix,
    /// The profile has one service, recognised by its conditions alone.
    Conditions,
    /// No rule matches the profile.
    Unknown,
}

#[derive(Clone, Copy)]
pub(crate) struct WireFormat {
    pub protocol: u8,
    pub server_port: u16,
    /// Of the client half and the server half.
    pub app_protocols: [&'static str; 2],
    pub content_type: &'static str,
}

const fn define_wire(protocol: u8, server_port: u16, app_protocol: &'static str) -> WireFormat {
    WireFormat {
        protocol,
        server_port,
        app_protocols: [app_protocol; 2],
        content_type: "",
    }
}

const fn define_http(content_type: &'static str) -> WireFormat {
    WireFormat {
        content_type,
        ..define_wire(TCP, 80, "http")
    }
}

const TLS: WireFormat = define_wire(TCP, 443, "tls");
const QUIC: WireFormat = define_wire(UDP, 443, "quic");
const CALL: WireFormat = WireFormat {
    app_protocols: ["stun", "rtp"],
    ..define_wire(UDP, 3478, "")
};

#[derive(Clone, Copy)]
pub(crate) struct Profile {
    pub label: &'static str,
    pub stem: &'static str,
    pub identity: ServiceIdentity,
    pub wire: WireFormat,
    /// The relative frequency in each [`Mix`].
    pub weights: [u8; MIX_COUNT],
    /// The rule's conditions besides the identity, in TOML.
    pub conditions: &'static str,
    /// The client sends most of the bytes.
    pub is_upload: bool,
    /// No single half satisfies the rule.
    pub needs_both_halves: bool,
    /// The server half shows the name too, as the certificate does before TLS 1.3.
    pub has_certificate_name: bool,
}

impl Profile {
    const fn new(
        label: &'static str,
        stem: &'static str,
        identity: ServiceIdentity,
        wire: WireFormat,
        weights: [u8; MIX_COUNT],
    ) -> Self {
        Self {
            label,
            stem,
            identity,
            wire,
            weights,
            conditions: "",
            is_upload: false,
            needs_both_halves: false,
            has_certificate_name: false,
        }
    }

    const fn with_conditions(self, conditions: &'static str) -> Self {
        Self { conditions, ..self }
    }

    const fn with_two_sided_conditions(self, conditions: &'static str) -> Self {
        Self {
            conditions,
            needs_both_halves: true,
            ..self
        }
    }

    /// Returns the profile with a rule that needs only what an exporter of `style` sends.
    pub fn adapt_to_exporter(self, style: Option<ExporterStyle>) -> Self {
        let (identity, conditions) = match style {
            // No such exporter states a protocol for each half.
            Some(_) if self.wire.server_port == CALL.server_port => (Conditions, "server_port = [3478]"),
            Some(style) if style.is_router() && self.identity == Name => (Prefix, ""),
            _ => return self,
        };
        Self {
            identity,
            conditions,
            needs_both_halves: false,
            ..self
        }
    }

    const fn with_upload(self) -> Self {
        Self {
            is_upload: true,
            ..self
        }
    }

    const fn with_certificate_name(self) -> Self {
        Self {
            has_certificate_name: true,
            ..self
        }
    }
}

use ServiceIdentity::{Conditions, Name, Prefix, Unknown};

/// In the order of their rules.
#[rustfmt::skip]
pub(crate) static PROFILES: [Profile; 26] = [
    Profile::new("dns", "dns", Conditions, define_wire(UDP, 53, "dns"), [90, 2, 0, 15, 0, 0])
        .with_conditions("protocol = [\"udp\"]\nserver_port = [53]"),
    Profile::new("conferencing", "webrtc", Conditions, CALL, [0, 1, 5, 0, 0, 0])
        .with_two_sided_conditions("client_protocol = [\"stun\"]\nserver_protocol = [\"rtp\"]"),
    Profile::new("video-streaming", "video", Name, QUIC, [0, 6, 21, 0, 0, 0]),
    Profile::new("video-streaming", "films", Name, TLS, [0, 4, 14, 0, 2, 0]),
    Profile::new("video-streaming", "portal", Name, define_http("video/mp4"), [0, 1, 4, 0, 0, 0])
        .with_two_sided_conditions("content_type = [\"video/\"]"),
    Profile::new("web", "portal", Name, define_http("text/html"), [0, 6, 1, 0, 0, 0]),
    Profile::new("video-streaming", "media", Name, TLS, [0, 1, 6, 0, 0, 0])
        .with_two_sided_conditions("min_download_percent = 50"),
    Profile::new("cloud-storage", "media", Name, TLS, [0, 2, 3, 0, 1, 0]).with_upload(),
    Profile::new("cloud-storage", "drive", Name, TLS, [0, 2, 2, 0, 0, 0]).with_certificate_name(),
    Profile::new("web", "site", Name, TLS, [0, 25, 4, 0, 6, 0]),
    Profile::new("social-media", "social", Name, QUIC, [0, 17, 6, 0, 0, 0]),
    Profile::new("messaging", "chat", Name, TLS, [0, 10, 2, 0, 3, 0]),
    Profile::new("audio-streaming", "music", Name, TLS, [0, 2, 2, 0, 1, 0]),
    Profile::new("software-update", "updates", Name, TLS, [0, 3, 7, 0, 1, 0]).with_certificate_name(),
    Profile::new("conferencing", "meetings", Prefix, define_wire(UDP, 8801, ""), [0, 1, 6, 0, 0, 0]),
    Profile::new("gaming", "game", Prefix, define_wire(UDP, 27015, ""), [0, 3, 6, 0, 0, 0]),
    Profile::new("file-sharing", "bittorrent", Conditions, define_wire(TCP, 6881, "bittorrent"), [0, 5, 4, 0, 0, 0])
        .with_conditions("server_port = [\"6881-6889\"]"),
    Profile::new("email", "imap", Conditions, define_wire(TCP, 993, "tls"), [0, 3, 1, 0, 0, 0])
        .with_conditions("protocol = [\"tcp\"]\nserver_port = [143, 993]"),
    Profile::new("remote-access", "ssh", Conditions, define_wire(TCP, 22, "ssh"), [0, 1, 1, 0, 0, 0])
        .with_conditions("server_port = [22]"),
    Profile::new("tunnel", "ipsec", Conditions, define_wire(UDP, 4500, ""), [0, 1, 3, 0, 0, 0])
        .with_conditions("protocol = [\"udp\"]\nserver_port = [500, 4500]"),
    Profile::new("tunnel", "gre", Conditions, define_wire(47, 0, ""), [0, 0, 0, 0, 0, 1])
        .with_conditions("protocol = [\"gre\"]"),
    Profile::new("other", "", Unknown, define_wire(TCP, 9000, ""), [0, 4, 2, 0, 0, 0]),
    Profile::new("other", "", Unknown, define_wire(UDP, 123, "ntp"), [10, 0, 0, 10, 0, 0]),
    Profile::new("other", "", Unknown, define_wire(TCP, 23, ""), [0, 0, 0, 25, 0, 0]),
    Profile::new("other", "", Unknown, define_wire(TCP, 443, ""), [0, 0, 0, 30, 0, 0]),
    Profile::new("other", "", Unknown, define_wire(UDP, 5060, ""), [0, 0, 0, 20, 0, 0]),
];
