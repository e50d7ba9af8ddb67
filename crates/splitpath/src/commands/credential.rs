//! `splitpath credential`: issues, lists and revokes certificates and HTTP tokens.

use anyhow::{Context, Result, bail, ensure};
use splitpath_deployment::arguments::ClusterArguments;
use splitpath_deployment::security::authority::{AUTHORITY_DIRECTORY_NAME, AuthorityDirectory};
use splitpath_deployment::security::revocation::record_revocations;
use splitpath_record::Digest;
use splitpath_record::time::format_time;
use splitpath_report::output::Sheet;
use splitpath_runtime::Peer;
use splitpath_state::Command;
use splitpath_state::credentials::CredentialsCommand;
use splitpath_transport::DEFAULT_VALID_DAYS;
use std::path::PathBuf;

const SHORT_ID_LENGTH: usize = 12;

#[derive(clap::Args)]
pub struct Arguments {
    #[command(subcommand)]
    action: Action,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Write a certificate and its key, for the `credential` setting of a node or client
    Issue {
        #[command(flatten)]
        registry: RegistryArguments,
        /// What the holder may do. A `tap` saves records only under its own name and --extra-links
        #[arg(long, value_parser = ["node", "tap", "admin", "reader"])]
        role: String,
        /// The name of the node, tap or person
        #[arg(long)]
        name: String,
        /// The other links that the tap feeds with `--interface INDEX=LINK`
        #[arg(long, value_delimiter = ',', value_name = "LINK,...")]
        extra_links: Vec<String>,
        /// The host names at which a node serves HTTPS
        #[arg(long, value_delimiter = ',')]
        hosts: Vec<String>,
        /// The certificate expires after this many days
        #[arg(long, value_name = "DAYS", default_value_t = DEFAULT_VALID_DAYS)]
        valid_days: u16,
        /// The file to create
        #[arg(long, value_name = "PEM_FILE")]
        output: PathBuf,
    },
    /// Print a new token for the HTTP API and the dashboard
    Token {
        #[command(flatten)]
        cluster: ClusterArguments,
        /// Only `admin` may change settings
        #[arg(long, value_parser = ["reader", "admin"], default_value = "reader")]
        role: String,
        /// The name of the person or program
        #[arg(long)]
        name: String,
    },
    /// List the certificates and tokens
    List {
        #[command(flatten)]
        registry: RegistryArguments,
    },
    /// Make all nodes refuse a certificate or token, also on open connections
    Revoke {
        #[command(flatten)]
        registry: RegistryArguments,
        /// The id that `issue`, `token` or `list` printed
        id: String,
    },
}

#[derive(clap::Args)]
struct RegistryArguments {
    #[command(flatten)]
    cluster: ClusterArguments,
    /// The authority directory [default: `authority` beside CLIENT_TOML]
    #[arg(long, value_name = "DIR")]
    authority: Option<PathBuf>,
}

/// A certificate, or a token, which does not expire.
struct CredentialEntry {
    id: Digest,
    holder: Peer,
    expiry_ms: Option<u64>,
    is_revoked: bool,
}

impl RegistryArguments {
    fn get_authority_path(&self) -> PathBuf {
        self.authority
            .clone()
            .unwrap_or_else(|| self.cluster.cluster.with_file_name(AUTHORITY_DIRECTORY_NAME))
    }

    async fn list_entries(&self) -> Result<Vec<CredentialEntry>> {
        let client = self.cluster.connect()?;
        let credentials = &client.fetch_state().await?.credentials;
        self.cluster.copy_revocations(&client).await;
        let create_entry = |id, holder, expiry_ms| CredentialEntry {
            id,
            holder,
            expiry_ms,
            is_revoked: credentials.revoked_ids.contains(&id),
        };
        let mut entries: Vec<_> = credentials
            .tokens
            .iter()
            .map(|(&id, holder)| create_entry(id, holder.clone(), None))
            .collect();
        let path = self.get_authority_path();
        if self.authority.is_some() || path.exists() {
            let certificates = AuthorityDirectory::new(path).list_certificates()?.into_iter();
            entries.extend(certificates.map(|issued| create_entry(issued.id, issued.peer, Some(issued.expiry_ms))));
        } else {
            eprintln!(
                "{} does not exist: pass --authority to include certificates",
                path.display()
            );
        }
        entries.sort_by_cached_key(|entry| (entry.holder.to_string(), entry.expiry_ms));
        Ok(entries)
    }
}

fn format_short_id(id: Digest) -> String {
    format!("{id:.SHORT_ID_LENGTH$}")
}

pub async fn run_command(arguments: Arguments) -> Result<()> {
    match arguments.action {
        Action::Issue {
            registry,
            role,
            name,
            extra_links,
            hosts,
            valid_days,
            output,
        } => {
            let peer = match Peer::from_role_and_name(&role, &name)? {
                Peer::Tap(name) => Peer::from_tap_links(&name, &extra_links)?,
                peer if extra_links.is_empty() => peer,
                _ => bail!("--extra-links needs --role tap, got --role {role}"),
            };
            let authority = AuthorityDirectory::new(registry.get_authority_path());
            let certificate = authority.write_credential(&peer, &hosts, valid_days, &output)?;
            println!("{}", format_short_id(certificate.id));
        }
        Action::Token { cluster, role, name } => {
            let client = cluster.connect()?;
            let token: String = (0..4)
                .map(|_| format!("{:016x}", client.environment().host.generate_random()))
                .collect();
            let id = Digest::from_content(token.as_bytes());
            let holder = Peer::from_role_and_name(&role, &name)?;
            client
                .propose_once(Command::Credentials(CredentialsCommand::AddToken { id, holder }))
                .await?;
            println!("{token}");
            eprintln!(
                "This token has the id {}, and cannot be shown again.",
                format_short_id(id)
            );
        }
        Action::List { registry } => {
            let rows = registry.list_entries().await?.into_iter().map(|entry| {
                let (role, name) = entry.holder.to_role_and_name();
                let kind = if entry.expiry_ms.is_some() {
                    "certificate"
                } else {
                    "token"
                };
                let expiry = entry.expiry_ms.map_or_else(|| "never".to_owned(), format_time);
                let expiry = if entry.is_revoked { "revoked" } else { &expiry };
                vec![
                    format_short_id(entry.id).into(),
                    kind.into(),
                    role.into(),
                    name.into(),
                    expiry.into(),
                ]
            });
            print!(
                "{}",
                Sheet::new("credentials", &["id", "kind", "role", "name", "expires"], rows).to_text()
            );
        }
        Action::Revoke { registry, id } => {
            let entry = registry
                .list_entries()
                .await?
                .into_iter()
                .find(|entry| format_short_id(entry.id) == id);
            let CredentialEntry { id, holder, .. } =
                entry.with_context(|| format!("no credential has the id {id:?}"))?;
            let own_certificate = registry.cluster.read_credential()?.certificate;
            ensure!(
                own_certificate.iter_ids().all(|own_id| own_id != id),
                "this command uses that credential; issue another admin credential, and use it"
            );
            registry
                .cluster
                .connect()?
                .propose_once(Command::Credentials(CredentialsCommand::Revoke { id }))
                .await?;
            eprintln!("Revoked the credential of {holder}.");
            record_revocations(&registry.cluster.cluster, &[id].into()).context(
                "the revocation is in effect, but a restore would undo it; copy revoked.toml from the data directory of \
                 a node to the directory of CLIENT_TOML",
            )?;
        }
    }
    Ok(())
}
