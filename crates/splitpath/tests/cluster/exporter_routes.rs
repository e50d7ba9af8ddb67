//! Every vendor's export of the same connections gives their ground truth, by every route.

use crate::exporter_styles::{
    EXPORTER_STYLES, ExporterStyle, HOUR_BOUNDARY_SECONDS, LINK_INTERFACES, SimulatedConnection, SimulatedExporter,
    compute_link_bytes, generate_connections, list_periods,
};
use crate::live_taps::start_listening_tap;
use crate::support::{TestCluster, expect_success, wait_until};
use rustix::process::Signal;
use serde_json::Value;
use std::collections::BTreeMap;
use std::io::{Read, Write};
use std::net::{Shutdown, TcpStream, UdpSocket};

const HOURS_SECONDS: [u64; 2] = [HOUR_BOUNDARY_SECONDS - 3600, HOUR_BOUNDARY_SECONDS];

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum InputRoute {
    Udp,
    Tcp,
    OneFile,
    RotatedFiles,
}

const INPUT_ROUTES: [InputRoute; 4] = [
    InputRoute::Udp,
    InputRoute::Tcp,
    InputRoute::OneFile,
    InputRoute::RotatedFiles,
];

fn get_link_names(style: ExporterStyle, route: InputRoute) -> [String; 2] {
    LINK_INTERFACES.map(|interface| format!("{style:?}-{route:?}-{interface}").to_lowercase())
}

/// Sends `connections` in parts, each through a new tap process, and closes their hours.
fn send_connections(
    cluster: &TestCluster,
    connections: &[SimulatedConnection],
    style: ExporterStyle,
    route: InputRoute,
    random: &mut fastrand::Rng,
) {
    let [link, other_link] = get_link_names(style, route);
    let [interface, other_interface] = LINK_INTERFACES;
    let vendor_option = if style == ExporterStyle::JuniperSrx {
        "--running-totals"
    } else {
        ""
    };
    let options = format!("--interface {interface} --interface {other_interface}={other_link} {vendor_option}");
    // NetFlow v9 has no reverse elements.
    let version = if route == InputRoute::Udp && style != ExporterStyle::Yaf && random.bool() {
        9
    } else {
        10
    };
    let mut exporter = SimulatedExporter::new(style, version);
    let periods = list_periods(connections);
    let sockets = [(); 2].map(|()| UdpSocket::bind("127.0.0.1:0").unwrap());
    let part_length = if route == InputRoute::OneFile {
        periods.len()
    } else {
        periods.len() / 3 + random.usize(1..20)
    };
    for (index, periods) in periods.chunks(part_length).enumerate() {
        // A new connection always begins its numbering, templates and options again. A new file may.
        if route == InputRoute::Tcp || route == InputRoute::RotatedFiles && random.bool() {
            exporter = SimulatedExporter::new(style, version);
        }
        let messages = exporter.encode_periods(periods);
        if matches!(route, InputRoute::OneFile | InputRoute::RotatedFiles) {
            let path = cluster.directory.path().join(format!("{link}-{index}.ipfix"));
            std::fs::write(&path, messages.concat()).unwrap();
            expect_success(cluster.build_tap_command(&link, &options).arg(path));
            continue;
        }
        let transport = format!("{route:?}").to_lowercase();
        let (mut process, address) = start_listening_tap(cluster, &link, &transport, &options);
        if route == InputRoute::Udp {
            let socket = &sockets[random.usize(..2)];
            messages
                .iter()
                .for_each(|message| _ = socket.send_to(message, &address).unwrap());
        } else {
            let mut stream = TcpStream::connect(&address).unwrap();
            stream
                .write_all(&messages.concat())
                .and_then(|()| stream.shutdown(Shutdown::Write))
                .unwrap();
            assert_eq!(stream.read(&mut [0]).unwrap(), 0);
        }
        process.send_signal(Signal::TERM);
        process.wait_for_success();
    }
    // A stopped tap may have left input in its spool, which the run with standard input sends.
    let input = if matches!(route, InputRoute::Udp | InputRoute::Tcp) {
        "--stdin"
    } else {
        ""
    };
    let until_seconds = HOUR_BOUNDARY_SECONDS + 7200;
    expect_success(&mut cluster.build_tap_command(&link, &format!("{options} {input} --until {until_seconds}")));
}

/// Returns the bytes by link, direction and start of the hour in seconds.
fn fetch_link_bytes(cluster: &TestCluster) -> BTreeMap<(String, String, u64), u64> {
    let mut totals = BTreeMap::new();
    for hour in HOURS_SECONDS {
        let arguments = format!(
            "traffic --from {hour} --to {} --group-by link,direction --format json",
            hour + 3600
        );
        let traffic: Value = serde_json::from_str(&expect_success(&mut cluster.build_command(&arguments))).unwrap();
        for row in traffic["rows"].as_array().unwrap() {
            let [link, direction] = ["link", "direction"].map(|column| row[column].as_str().unwrap().to_owned());
            totals.insert((link, direction, hour), row["bytes"].as_u64().unwrap());
        }
    }
    totals
}

/// `SPLITPATH_EXPORTER_SEED` selects other connections, versions, ports and restarts.
#[test]
fn every_style_and_route_gives_the_ground_truth() {
    let seed = std::env::var("SPLITPATH_EXPORTER_SEED").map_or(0, |seed| seed.parse().unwrap());
    let mut random = fastrand::Rng::with_seed(seed);
    let connections = &generate_connections(&mut random);
    let links = EXPORTER_STYLES
        .map(|style| INPUT_ROUTES.map(|route| get_link_names(style, route)))
        .concat();
    let rules = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&rules, "[[rule]]\nlabel = 'web'").unwrap();
    let cluster = &TestCluster::start(3, links.as_flattened(), rules.path());
    std::thread::scope(|scope| {
        for style in EXPORTER_STYLES {
            let mut random = random.fork();
            scope.spawn(move || {
                INPUT_ROUTES.map(|route| send_connections(cluster, connections, style, route, &mut random))
            });
        }
    });
    wait_until(|| {
        let status = cluster.fetch_status();
        (status["is_caught_up"] == true).then_some(()).ok_or(status.to_string())
    });
    let mut actual = fetch_link_bytes(cluster);
    for ((link_index, direction, hour), expected) in compute_link_bytes(connections) {
        for names in &links {
            let key = (names[link_index].clone(), direction.to_owned(), hour);
            assert_eq!(actual.remove(&key), Some(expected), "seed {seed}: {key:?}");
        }
    }
    assert_eq!(actual, BTreeMap::new());
}
