//! The built-in rules.

/// The text of the rules that a cluster uses unless it is given others.
pub const DEFAULT_RULES: &str = concat!(
    include_str!("../default-rules/protocols.toml"),
    include_str!("../default-rules/subdomains.toml"),
    include_str!("../default-rules/video-streaming.toml"),
    include_str!("../default-rules/audio-streaming.toml"),
    include_str!("../default-rules/conferencing.toml"),
    include_str!("../default-rules/messaging.toml"),
    include_str!("../default-rules/social-media.toml"),
    include_str!("../default-rules/gaming.toml"),
    include_str!("../default-rules/file-sharing.toml"),
    include_str!("../default-rules/cloud-storage.toml"),
    include_str!("../default-rules/software-update.toml"),
    include_str!("../default-rules/email.toml"),
    include_str!("../default-rules/dns.toml"),
    include_str!("../default-rules/tunnel.toml"),
    include_str!("../default-rules/remote-access.toml"),
    include_str!("../default-rules/service-protocols.toml"),
    include_str!("../default-rules/content.toml"),
    include_str!("../default-rules/web.toml"),
    include_str!("../default-rules/prefixes.toml"),
    include_str!("../default-rules/networks.toml"),
    include_str!("../default-rules/ports.toml"),
);

#[cfg(test)]
mod tests {
    use super::DEFAULT_RULES;
    use crate::{Classifier, Features, RuleSet};
    use splitpath_record::{Endpoint, protocol};
    use std::collections::BTreeSet;
    use std::sync::Arc;

    #[test]
    fn no_server_name_is_shadowed_by_an_earlier_rule() {
        let rule_set = Arc::new(RuleSet::parse(DEFAULT_RULES).unwrap());
        let mut classifier = Classifier::new(rule_set.clone());
        let mut applications = BTreeSet::new();
        let document: toml::Table = DEFAULT_RULES.parse().unwrap();
        for rule in document["rule"].as_array().unwrap() {
            for name in rule
                .get("server_name")
                .into_iter()
                .flat_map(|names| names.as_array().unwrap())
            {
                let class_index = classifier.classify(&Features {
                    protocol: protocol::TCP,
                    server: Endpoint {
                        port: 443,
                        ..Endpoint::default()
                    },
                    server_name: name.as_str().unwrap().as_bytes(),
                    ..Features::default()
                });
                let application = rule["application"].as_str().unwrap();
                assert_eq!(
                    rule_set.classes()[usize::from(class_index)].application,
                    application,
                    "{name}"
                );
                applications.insert(application);
            }
        }
        assert!(applications.len() >= 400, "{} named applications", applications.len());
    }
}
