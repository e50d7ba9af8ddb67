//! The file of `tap --snmp-config`.

use anyhow::{Result, anyhow, bail};
use async_snmp::{Auth, UsmConfig};
use serde::Deserialize;
use std::collections::BTreeMap;
use std::net::{IpAddr, SocketAddr};

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct ConfigFile {
    router: Vec<RouterConfig>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct RouterConfig {
    /// `HOST` or `HOST:PORT`.
    pub address: String,
    /// The address by which `--interface` names the router, if it differs from `address`.
    exporter: Option<IpAddr>,
    community: Option<String>,
    user: Option<String>,
    auth_protocol: Option<String>,
    auth_password: Option<String>,
    privacy_protocol: Option<String>,
    privacy_password: Option<String>,
    /// The SNMP index of each `INDEX.VLAN`.
    #[serde(default)]
    pub subinterfaces: BTreeMap<String, u32>,
}

/// No error quotes a line or a value of `text`, because that can be a secret.
pub(crate) fn parse_routers(text: &str) -> Result<Vec<RouterConfig>> {
    let file: ConfigFile = toml::from_str(text).map_err(|error| {
        let offset = error.span().map_or(0, |span| span.start);
        let line_number = 1 + text[..offset].matches('\n').count();
        let cause = match error.message().split_once(", expected ") {
            Some((found, expected)) if found.starts_with("invalid ") => format!("expected {expected}"),
            _ => error.message().to_owned(),
        };
        anyhow!("line {line_number}: {cause}")
    })?;
    Ok(file.router)
}

impl RouterConfig {
    pub fn get_exporter(&self) -> Option<IpAddr> {
        let parse_socket_address = || self.address.parse().ok().map(|address: SocketAddr| address.ip());
        let address = self
            .exporter
            .or(self.address.parse().ok())
            .or_else(parse_socket_address);
        address.map(|address| address.to_canonical())
    }

    pub fn build_auth(&self) -> Result<Auth> {
        let (auth_password, privacy_password) = (&self.auth_password, &self.privacy_password);
        let auth_protocol = self.auth_protocol.as_deref().unwrap_or("sha256").parse()?;
        let privacy_protocol = self.privacy_protocol.as_deref().unwrap_or("aes128").parse()?;
        Ok(match (&self.community, &self.user, auth_password, privacy_password) {
            (Some(community), None, None, None) => Auth::v2c(community.clone()),
            (None, Some(user), Some(auth_password), None) => {
                UsmConfig::new(user.clone()).auth(auth_protocol, auth_password)?.into()
            }
            (None, Some(user), Some(auth_password), Some(privacy_password)) => UsmConfig::new(user.clone())
                .auth_priv(auth_protocol, auth_password, privacy_protocol, privacy_password)?
                .into(),
            _ => bail!("expected either `community` for SNMP v2c, or `user` and `auth_password` for v3"),
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn errors_name_the_line_and_no_secret() {
        for (line, expected) in [
            ("community = 73519", "line 3: expected a string"),
            ("community = s73519", "line 3: "),
            ("comunity = '73519'", "line 3: unknown field `comunity`"),
        ] {
            let error = parse_routers(&format!("[[router]]\naddress = 'r1'\n{line}\n")).err();
            let message = error.unwrap().to_string();
            assert!(message.starts_with(expected) && !message.contains("73519"), "{message}");
        }
    }
}
