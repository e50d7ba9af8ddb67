//! `splitpath links apply` and `links export`.

use super::links::change_settings;
use super::setting_changes::{ExportedSettings, print_changes};
use super::taps::register_tap;
use crate::arguments::ConfirmationArguments;
use anyhow::{Context, Result, ensure};
use splitpath_control::ControlClient;
use splitpath_deployment::arguments::ClusterArguments;
use splitpath_deployment::security::authority::{AUTHORITY_DIRECTORY_NAME, AuthorityDirectory};
use splitpath_proof::{FileOrigin, LinkFileContext, apply_link_file, format_link_file};
use splitpath_record::{EffectiveDates, LinkSettings};
use splitpath_report::DateParameters;
use splitpath_report::output::parse_rate;
use splitpath_runtime::Authorize;
use splitpath_state::ClusterState;
use splitpath_state::streams::StreamKind;
use splitpath_state::tap_changes::TapChange;
use std::collections::BTreeMap;
use std::io::{self, Write};
use std::path::Path;

pub async fn export_file(cluster: &ClusterArguments) -> Result<()> {
    let client = cluster.connect()?;
    let settings = splitpath_archive::fetch_links(&client).await?;
    let now_ms = client.fetch_clock().await?.get_time_ms();
    let text = format_link_file(&settings, now_ms);
    if text != format_link_file(&settings, u64::MAX - 1) {
        eprintln!("Some values change at a later date. This file lacks those changes, and applying it keeps them.");
    }
    let header = FileOrigin::format_header(settings.version, now_ms);
    Ok(write!(io::stdout(), "{header}\n\n{text}")?)
}

async fn fetch_context(client: &ControlClient, state: &ClusterState, dates: EffectiveDates) -> Result<LinkFileContext> {
    let reports = client.fetch_diagnostics().await?;
    let registered_links = state.streams.taps.iter().map(|(&tap_id, tap)| {
        let mut streams = state.streams.list_streams(tap_id);
        let is_live = streams.any(|(_, stream)| stream.kind == StreamKind::Live && !stream.has_known_end());
        let process = &state.streams.taps[&tap.first_link.unwrap_or(tap_id)];
        (tap.name.clone(), is_live.then(|| process.name.clone()))
    });
    let named = reports
        .into_iter()
        .filter(|report| !report.diagnostics.interface_names.is_empty());
    Ok(LinkFileContext {
        dates,
        registered_links: registered_links.collect(),
        interface_names: named
            .map(|report| (report.tap, report.diagnostics.interface_names))
            .collect(),
        parse_rate,
    })
}

pub async fn apply_file(
    cluster: &ClusterArguments,
    path: &Path,
    dates: &DateParameters,
    confirmation: &ConfirmationArguments,
) -> Result<()> {
    let text =
        std::fs::read_to_string(path).with_context(|| format!("cannot read {} as UTF-8 text", path.display()))?;
    let client = cluster.connect()?;
    let state = client.fetch_state().await?;
    ensure!(
        state.cluster_version >= 5,
        "this needs cluster version 5; run `splitpath nodes finish-upgrade` first"
    );
    let now_ms = client.fetch_clock().await?.get_checked_time_ms(true)?;
    let context = fetch_context(&client, &state, dates.resolve_dates(now_ms)?).await?;
    let exported = ExportedSettings::fetch_for_file(&client, &text).await?;
    let apply_text = |settings: &mut LinkSettings, dates: EffectiveDates| {
        let (current, context) = (
            settings.clone(),
            LinkFileContext {
                dates,
                ..context.clone()
            },
        );
        let effect = apply_link_file(&text, settings, &context).with_context(|| path.display().to_string())?;
        (exported.check_file(&current, settings, dates.now_ms)).with_context(|| path.display().to_string())?;
        anyhow::Ok(effect)
    };
    let mut settings = LinkSettings::clone(&*splitpath_archive::fetch_links(&client).await?);
    let effect = apply_text(&mut settings, context.dates)?;
    state.check_link_settings(&settings, &effect.new_links)?;
    for link in &effect.new_links {
        eprintln!("Link {link:?} is new. Reports wait for it once its tap feeds it.");
        let from_ms = now_ms.next_multiple_of(splitpath_record::time::INTERVAL_MS);
        if let Some(lost_from_ms) = state.find_lost_link_start_ms(from_ms) {
            eprintln!(
                "{}",
                crate::stored_links::describe_lost_link(link, lost_from_ms, from_ms)
            );
        }
    }
    check_credentials(cluster, &state, &settings, now_ms)?;
    // A new link has no bill, and the preview needs it registered.
    if effect.changes.is_empty() || confirmation.confirmation.dry_run && !effect.new_links.is_empty() {
        print_changes(&effect.changes);
        eprintln!("Nothing was stored.");
        return Ok(());
    }
    ensure!(
        effect.new_links.is_empty() || confirmation.confirmation.expected_digest.is_none(),
        "a file with new links has no digest, so nothing was stored: omit --expected-digest"
    );
    let store_file = async {
        for link in &effect.new_links {
            register_tap(&client, link, TapChange::PENDING).await?;
        }
        change_settings(&client, dates, Some((confirmation, &text)), |settings, dates| {
            apply_text(settings, dates).map(|_| Vec::new())
        })
        .await
    };
    let result = store_file.await;
    if result.is_err() && !effect.new_links.is_empty() {
        eprintln!("The new links may be registered already. They stay pending, and no report waits for them.");
    }
    result
}

/// Prints the links that the newest credential of each tap process lacks.
fn check_credentials(
    cluster: &ClusterArguments,
    state: &ClusterState,
    settings: &LinkSettings,
    now_ms: u64,
) -> Result<()> {
    let mut links_by_tap = BTreeMap::<_, Vec<_>>::new();
    for (link, timeline) in &settings.inputs {
        if let Some((_, input)) = timeline.iter_periods(now_ms..u64::MAX).last() {
            links_by_tap.entry(&input.tap).or_default().push(link.as_str());
        }
    }
    let path = cluster.cluster.with_file_name(AUTHORITY_DIRECTORY_NAME);
    if !path.exists() {
        if !links_by_tap.is_empty() {
            eprintln!(
                "{} does not exist, so the taps' credentials are not checked.",
                path.display()
            );
        }
        return Ok(());
    }
    let mut certificates = AuthorityDirectory::new(path).list_certificates()?;
    // As after `cluster up`, whose taps use the admin's credential. That covers every link.
    if certificates
        .iter()
        .all(|issued| issued.peer.list_tap_links().is_empty())
    {
        return Ok(());
    }
    certificates.retain(|issued| issued.expiry_ms > now_ms && !state.credentials.revoked_ids.contains(&issued.id));
    for (tap, links) in links_by_tap {
        let issued = certificates
            .iter()
            .filter(|issued| issued.peer.list_tap_links().first() == Some(&tap.as_str()));
        let newest = issued.max_by_key(|issued| (issued.expiry_ms, issued.peer.list_tap_links().len()));
        let is_covered = |link: &&str| newest.is_some_and(|issued| issued.peer.authorize_tap(link).is_ok());
        let missing = Vec::from_iter(links.iter().copied().filter(|link| !is_covered(link)));
        if !missing.is_empty() {
            let mut extra_links = newest.map_or_else(Vec::new, |issued| issued.peer.list_tap_links());
            extra_links.extend(&missing);
            extra_links.retain(|link| link != tap);
            let option = match extra_links.join(",") {
                names if names.is_empty() => names,
                names => format!(" --extra-links {}", splitpath_record::quote_argument(&names)),
            };
            let subject = newest.map_or(
                format!("Unless it uses an admin's, tap {tap:?} has no credential for"),
                |issued| format!("The credential {:.12} of tap {tap:?} lacks", issued.id),
            );
            eprintln!(
                "{subject} the links {missing:?}, which stay pending. Replace its file, without a restart: \
                 `splitpath credential issue --role tap --name {}{option} --output PEM_FILE`",
                splitpath_record::quote_argument(tap)
            );
        }
    }
    Ok(())
}
