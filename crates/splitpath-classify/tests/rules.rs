//! Compares the indexed classifier with a linear scan of the rules, and checks the error messages.

use fastrand::Rng;
use splitpath_classify::{Classifier, Features, RuleSet};
use splitpath_record::Endpoint;
use std::net::IpAddr;
use std::sync::Arc;

const NAMES: &[&str] = &[
    "example",
    "a.example",
    "b.a.example",
    "ba.example",
    "video1.test",
    "cdn.video22.test",
    "x",
];
const PATTERNS: &[&str] = &[
    r"video\d+\.test$",
    "^b",
    r"^(cdn\.)?video\d\.",
    r"\bdeo\B",
    r"^b?a\.exam",
    r"x?ample$",
    r"vid^.",
    r"(cdn|a\.exam)",
    "(?i)EXAMPLE",
    "^(video)?x?$",
    "",
    "(abc|x)",
    r"(deo2){1,2}2",
];
const PREFIXES: &[&str] = &[
    "10.0.0.0/8",
    "10.1.2.3/16",
    "0.0.0.0/0",
    "::/0",
    "2001:db8::/32",
    "255.255.255.255/32",
];
const ADDRESSES: &[&str] = &[
    "10.1.255.255",
    "10.2.0.0",
    "11.0.0.0",
    "2001:db8::1",
    "::1",
    "255.255.255.255",
];
const APP_PROTOCOLS: &[&str] = &["", "tls", "quic", "tl"];
const CONTENT_TYPES: &[&str] = &["", "video/", "video/mp4", "text/html", "video/mp4; codecs=avc1"];

type Predicate = Box<dyn Fn(&Features) -> bool>;

fn choose_text(random: &mut Rng, values: &[&'static str]) -> &'static str {
    values[random.usize(..values.len())]
}

/// Returns one value of the condition `key` in TOML, and its meaning.
fn draw_entry(random: &mut Rng, key: &str) -> (String, Predicate) {
    let number = random.u16(..=10);
    let width = random.u16(..3);
    let percent = u128::from(number) * 10;
    let mut draw_text = |values, create_predicate: fn(&'static str) -> Predicate| {
        let value = choose_text(random, values);
        let text = if key == "server_name_regex" {
            value.to_owned()
        } else {
            value.to_uppercase()
        };
        (
            format!(
                "'{text}{}'",
                if key == "server_name" && width == 0 {
                    ".:443"
                } else {
                    ""
                }
            ),
            create_predicate(value),
        )
    };
    let define_volume = |value: u128, compare: fn(&Features, u128) -> bool| -> (String, Predicate) {
        (
            value.to_string(),
            Box::new(move |flow| flow.total_volume > 0 && compare(flow, value)),
        )
    };
    match key {
        "server_name" => draw_text(NAMES, |name| {
            Box::new(move |flow| {
                [b".", flow.server_name]
                    .concat()
                    .ends_with(format!(".{name}").as_bytes())
            })
        }),
        "server_name_regex" => draw_text(PATTERNS, |pattern| {
            let regex = regex::bytes::Regex::new(pattern).unwrap();
            Box::new(move |flow| !flow.server_name.is_empty() && regex.is_match(flow.server_name))
        }),
        "server_prefix" => draw_text(PREFIXES, |prefix| {
            Box::new(move |flow| {
                prefix
                    .parse::<ipnet::IpNet>()
                    .unwrap()
                    .contains(&IpAddr::from(flow.server.address))
            })
        }),
        "client_protocol" => draw_text(APP_PROTOCOLS, |name| {
            Box::new(move |flow| flow.client_protocol == name.as_bytes())
        }),
        "server_protocol" => draw_text(APP_PROTOCOLS, |name| {
            Box::new(move |flow| flow.server_protocol == name.as_bytes())
        }),
        "content_type" => draw_text(CONTENT_TYPES, |prefix| {
            Box::new(move |flow| flow.content_type.starts_with(prefix.as_bytes()))
        }),
        "server_port" => (
            format!("'{number}-{}'", number + width),
            Box::new(move |flow| (number..=number + width).contains(&flow.server.port)),
        ),
        "protocol" if width == 0 => ("'UDP'".to_owned(), Box::new(|flow| flow.protocol == 17)),
        "protocol" => ("6".to_owned(), Box::new(|flow| flow.protocol == 6)),
        "min_download_percent" => define_volume(percent / 2, |flow, limit| {
            flow.server_volume * 100 >= limit * flow.total_volume
        }),
        "max_download_percent" => define_volume(50 + percent / 2, |flow, limit| {
            flow.server_volume * 100 <= limit * flow.total_volume
        }),
        _ => define_volume(number.into(), |flow, limit| flow.total_volume >= limit),
    }
}

/// Appends a random rule to `text` and returns the alternatives of each of its conditions.
fn draw_rule(random: &mut Rng, condition_percent: u8, text: &mut String) -> Vec<Vec<Predicate>> {
    let keys = "server_name server_name_regex server_prefix server_port protocol client_protocol server_protocol \
                content_type min_download_percent max_download_percent min_bytes";
    let mut conditions = Vec::new();
    for key in keys.split(' ').skip(random.usize(..4)) {
        if random.u8(..100) < condition_percent {
            let entry_count = if key.starts_with('m') {
                1
            } else {
                random.usize(..10).div_ceil(5)
            };
            let (values, predicates): (Vec<_>, _) = (0..entry_count).map(|_| draw_entry(random, key)).unzip();
            let values = values.join(", ");
            *text += &if entry_count == 1 {
                format!("{key} = {values}\n")
            } else {
                format!("{key} = [{values}]\n")
            };
            conditions.push(predicates);
        }
    }
    conditions
}

#[test]
fn indexed_matching_equals_a_linear_scan() {
    for seed in 0..120 {
        let random = &mut Rng::with_seed(seed);
        let (rule_count, condition_percent) =
            [(0, 0), (3, 20), (12, 30), (40, 50), (40, 70), (500, 90)][seed as usize % 6];
        let mut text = String::new();
        let append_rule = |index| {
            text += &format!("[[rule]]\nlabel = '{index}'\n");
            draw_rule(random, condition_percent, &mut text)
        };
        let rules: Vec<_> = (0..rule_count).map(append_rule).collect();
        let rule_set = Arc::new(RuleSet::parse(&text).unwrap());
        let mut classifier = Classifier::new(rule_set.clone());
        for _ in 0..500 {
            let address = choose_text(random, ADDRESSES).parse::<IpAddr>().unwrap().into();
            let server_volume = random.u128(..6);
            let features = Features {
                protocol: [6, 17, 255][random.usize(..3)],
                server: Endpoint {
                    address,
                    port: random.u16(..15).wrapping_sub(1),
                },
                server_name: if random.u8(..6) == 0 {
                    b""
                } else {
                    choose_text(random, NAMES).as_bytes()
                },
                client_protocol: choose_text(random, APP_PROTOCOLS).as_bytes(),
                server_protocol: choose_text(random, APP_PROTOCOLS).as_bytes(),
                content_type: choose_text(random, CONTENT_TYPES).as_bytes(),
                server_volume,
                total_volume: server_volume + random.u128(..6),
            };
            let first_match = rules
                .iter()
                .position(|rule| rule.iter().all(|entries| entries.iter().any(|holds| holds(&features))));
            let expected_label = first_match.map_or("other".to_owned(), |index| index.to_string());
            let class = &rule_set.classes()[usize::from(classifier.classify(&features))];
            assert_eq!(class.label, expected_label, "seed {seed}, {features:?}");
        }
    }
}

#[test]
fn ipv4_mapped_prefix_matches_ipv4_and_application_defaults_to_the_label() {
    let rule_set = Arc::new(RuleSet::parse("[[rule]]\nlabel = 'a'\nserver_prefix = '::ffff:10.0.0.0/104'").unwrap());
    let server = Endpoint {
        address: IpAddr::from([10, 9, 8, 7]).into(),
        port: 0,
    };
    let index = Classifier::new(rule_set.clone()).classify(&Features {
        server,
        ..Default::default()
    });
    assert_eq!(rule_set.classes()[usize::from(index)].application, "a");
}

#[test]
fn errors_name_the_rule_and_the_cause() {
    for (line, expected_cause) in [
        ("server_port = [70000]", "server_port: expected a port from 0 to 65535"),
        ("server_port = ['9-3']", "low <= high"),
        ("server_nam = ['a']", "server_nam: unknown key"),
        ("server_name = ['.a']", "starts with a dot"),
        ("server_name = [3]", "expected a string, found 3"),
        ("server_name_regex = ['(a']", "unclosed group"),
        (r"server_name_regex = ['\w{999}{999}']", "server_name_regex"),
        ("server_prefix = ['10.0.0.0/33']", "expected a CIDR prefix"),
        ("protocol = ['quic']", "protocol: expected a number"),
        ("min_download_percent = 101", "from 0 to 100"),
        (
            "min_download_percent = 60\nmax_download_percent = 50",
            "is greater than",
        ),
        ("min_bytes = -1", "non-negative"),
    ] {
        let error = RuleSet::parse(&format!("[[rule]]\nlabel = 'a'\n[[rule]]\nlabel = 'b'\n{line}"))
            .unwrap_err()
            .to_string();
        assert!(
            error.contains("rule 2 (label \"b\", line 3)") && error.contains(expected_cause),
            "{error}"
        );
    }
    for (text, expected_cause) in [
        ("[[rule]]\nserver_port = 1", "`label` is missing"),
        ("[[rule]]\nlabel = 'unclassified-overload'", "reserved"),
        ("[[rules]]\nlabel = 'a'", "unknown field `rules`"),
        ("[[rule]\n", "line 1"),
    ] {
        let error = RuleSet::parse(text).unwrap_err().to_string();
        assert!(error.contains(expected_cause), "{error}");
    }
}
