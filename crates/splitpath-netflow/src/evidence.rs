//! Normalises vendor fields into a record's evidence.

use crate::element::Target;
use crate::metadata::Metadata;
use crate::template::Values;
use splitpath_record::{MAX_SERVER_NAME_BYTES, Record, trim_server_name};

/// The application id of HTTP and the sub-application id of its Host header.
const HOST_TAG_BYTES: usize = 6;

/// Removes the padding of a fixed-length string.
#[inline]
pub(crate) fn trim_text(field: &[u8]) -> &[u8] {
    field[..field.iter().position(|&byte| byte == 0).unwrap_or(field.len())].trim_ascii()
}

/// Holds one record's evidence in lower case.
#[derive(Clone, Default)]
pub(crate) struct EvidenceBuffer(Vec<u8>);

impl EvidenceBuffer {
    /// Returns a record that has only the evidence of `values`.
    #[inline]
    pub fn read_evidence(&mut self, values: &Values, metadata: &Metadata) -> Record<'_> {
        let get_text = |target| trim_text(values.get_bytes(target));
        let mut server_name = get_text(Target::ServerName);
        if server_name.is_empty() {
            server_name =
                trim_text(values.get_bytes(Target::TaggedServerName).get(HOST_TAG_BYTES..).unwrap_or_default());
        }
        let app_protocol = (Some(get_text(Target::AppProtocol)).filter(|name| !name.is_empty()))
            .or_else(|| metadata.find_application_name(values.get_integer(Target::ApplicationId)?))
            .or_else(|| values.get_integer(Target::ApplicationPort).map(get_protocol_of_port))
            .unwrap_or_default();
        self.0.clear();
        for text in [server_name, app_protocol, get_text(Target::ContentType)] {
            self.0.extend(text.iter().map(u8::to_ascii_lowercase));
        }
        let (server_name, rest) = self.0.split_at(server_name.len());
        let (app_protocol, content_type) = rest.split_at(app_protocol.len());
        Record {
            server_name: if server_name.len() <= MAX_SERVER_NAME_BYTES { trim_server_name(server_name) } else { b"" },
            app_protocol: match app_protocol {
                b"ssl" | b"secure-http" => b"tls",
                b"unknown" | b"unclassified" | b"failed" | b"being analyzed" => b"",
                name => name,
            },
            content_type,
            ..Record::default()
        }
    }
}

fn get_protocol_of_port(port: u64) -> &'static [u8] {
    match port {
        21 => b"ftp",
        22 => b"ssh",
        25 => b"smtp",
        53 => b"dns",
        80 => b"http",
        110 => b"pop3",
        123 => b"ntp",
        143 => b"imap",
        443 => b"tls",
        554 => b"rtsp",
        5004 => b"rtp",
        5060 => b"sip",
        _ => b"",
    }
}
