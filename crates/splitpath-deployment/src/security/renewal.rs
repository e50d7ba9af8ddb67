//! Reports when certificates expire, and applies replaced files to a running process.

use crate::config::read_text;
use anyhow::Result;
use splitpath_node::certificates::ListCertificateExpiries;
use splitpath_runtime::os::OsHost;
use splitpath_runtime::{Host, Peer, Request, Router};
use splitpath_transport::Credential;
use std::path::PathBuf;
use std::time::Duration;

const POLL_INTERVAL: Duration = Duration::from_secs(2);

/// Calls `apply_text` with the content of `path`, and again whenever that changes.
pub async fn follow_certificate_file(path: PathBuf, apply_text: impl Fn(&str) -> Result<()>) {
    let host = OsHost::default();
    let mut previous_text = None;
    loop {
        tokio::time::sleep(host.align_delay(POLL_INTERVAL)).await;
        let read_path = path.clone();
        let Ok(text) = tokio::task::spawn_blocking(move || read_text(&read_path)).await else {
            return;
        };
        let text = text.map_err(|error| format!("{error:#}"));
        if previous_text.replace(text.clone()).as_ref() != Some(&text)
            && let Err(error) = text.map_err(anyhow::Error::msg).and_then(|text| apply_text(&text))
        {
            tracing::warn!(
                "ignoring {}, and keeping the previous certificate: {error:#}",
                path.display()
            );
        }
    }
}

pub async fn follow_credential_file(path: PathBuf, credential: Credential) {
    let host = OsHost::default();
    follow_certificate_file(path, |pem| credential.renew_certificate(pem, host.get_wall_time_ms())).await;
}

pub fn register_expiry_handler(credential: Credential, router: &Router) {
    router.register_handler(move |_: Request<ListCertificateExpiries>| {
        let taps = credential
            .list_client_certificates()
            .into_iter()
            .filter_map(|certificate| match &certificate.peer {
                Peer::Tap(name) => Some((name.clone(), certificate.expiry_ms)),
                Peer::Taps(names) => Some((names.split(',').next()?.to_owned(), certificate.expiry_ms)),
                _ => None,
            });
        std::future::ready(Ok((credential.get_current_certificate().expiry_ms, taps.collect())))
    });
}
