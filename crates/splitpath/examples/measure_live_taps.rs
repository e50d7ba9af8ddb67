//! Feeds one link's peak to a real tap process through each live input, and prints the tap's CPU cost.
//!
//! Usage: measure_live_taps PATH_OF_SPLITPATH

use anyhow::{Context, Result, ensure};
use rustix::process::{Pid, Signal, kill_process};
use splitpath_netflow::testing::TestExporter;
use splitpath_record::Record;
use std::fs;
use std::io::{BufRead, BufReader, Write};
use std::net::{TcpStream, UdpSocket};
use std::process::{Command, Stdio};
use std::time::{Duration, Instant};

const RECORDS_PER_SECOND: f64 = 140_000.0;
/// About 1,400 bytes.
const RECORDS_PER_MESSAGE: usize = 20;

fn build_command(arguments: &str) -> Result<Command> {
    let mut command = Command::new(fs::read_link("splitpath")?);
    command.args(arguments.split(' '));
    Ok(command)
}

fn run_command(arguments: &str) -> Result<()> {
    let output = build_command(arguments)?.output()?;
    ensure!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    Ok(())
}

fn main() -> Result<()> {
    let binary_path = fs::canonicalize(
        std::env::args()
            .nth(1)
            .context("expected the path of the splitpath binary")?,
    )?;
    let directory = tempfile::tempdir()?;
    std::env::set_current_dir(&directory)?;
    std::os::unix::fs::symlink(binary_path, "splitpath")?;
    run_command(&format!(
        "generate --output-dir trace --taps 1 --rate 88000 --duration 10s --start {}",
        jiff::Timestamp::now()
    ))?;
    run_command(
        "cluster up --nodes 3 --data-dir cluster --taps udp-10,udp-9,udp-5,tcp-10,stdin-csv,watch-csv,file-ipfix",
    )?;
    measure_inputs().and(run_command("cluster down --data-dir cluster"))
}

fn measure_inputs() -> Result<()> {
    let mut records = Vec::new();
    splitpath_source::read_file_records("trace/link01.csv".as_ref(), &Default::default(), |record| {
        let copy_text = |text: &[u8]| &*text.to_vec().leak();
        let app_protocol = copy_text(record.app_protocol);
        let server_name = copy_text(record.server_name);
        records.push(Record {
            app_protocol,
            server_name,
            content_type: copy_text(record.content_type),
            ..*record
        });
        Ok(())
    })?;
    let encode_messages = |version| {
        let mut exporter = TestExporter::new(version, records[0].start_ms);
        let templates = (version > 5).then(|| exporter.encode_record_templates());
        Vec::from_iter(
            templates.into_iter().chain(
                records
                    .chunks(RECORDS_PER_MESSAGE)
                    .map(|chunk| exporter.encode_records(chunk)),
            ),
        )
    };
    for version in [10, 9, 5] {
        measure_tap(
            &format!("udp-{version}"),
            "--listen-udp 127.0.0.1:0",
            &encode_messages(version),
            records.len(),
        )?;
    }
    measure_tap(
        "tcp-10",
        "--listen-tcp 127.0.0.1:0",
        &encode_messages(10),
        records.len(),
    )?;
    let chunks: Vec<_> = fs::read("trace/link01.csv")?.chunks(4096).map(Vec::from).collect();
    measure_tap("stdin-csv", "--stdin", &chunks, records.len())?;
    fs::create_dir("watched").and_then(|()| fs::rename("trace/link01.csv", "watched/flows.csv"))?;
    measure_tap(
        "watch-csv",
        "--watch watched --until 2020-01-01T00:00:00Z",
        &[],
        records.len(),
    )?;
    fs::write("flows.ipfix", encode_messages(10).concat())?;
    measure_tap("file-ipfix", "flows.ipfix", &[], records.len())?;
    let status = String::from_utf8(build_command("status --cluster cluster/client.toml")?.output()?.stdout)?;
    status
        .lines()
        .filter(|line| line.starts_with("Input of tap"))
        .for_each(|line| println!("{line}"));
    Ok(())
}

/// Runs a tap, and sends it `chunks`, which hold `record_count` records, at `RECORDS_PER_SECOND`.
fn measure_tap(name: &str, options: &str, chunks: &[Vec<u8>], record_count: usize) -> Result<()> {
    let initial_cpu_seconds = read_child_cpu_seconds()?;
    let mut command = build_command(&format!(
        "tap --cluster cluster/client.toml --name {name} --spool-dir {name} {options}"
    ))?;
    let mut tap = command.stdin(Stdio::piped()).stderr(Stdio::piped()).spawn()?;
    let mut log_lines = BufReader::new(tap.stderr.take().context("no standard error")?)
        .lines()
        .map_while(Result::ok);
    let mut find_logged_word = |prefix: &str| {
        let word = log_lines.find_map(|line| Some(line.split_once(prefix)?.1.split(' ').next()?.to_owned()));
        word.with_context(|| format!("tap {name} did not log {prefix:?}"))
    };
    let duration = Duration::from_secs_f64(record_count as f64 / RECORDS_PER_SECOND);
    let mut output = fs::File::from(if name.starts_with("udp") {
        let socket = UdpSocket::bind("127.0.0.1:0")?;
        socket.connect(find_logged_word("on UDP ")?)?;
        std::os::fd::OwnedFd::from(socket)
    } else if name.starts_with("tcp") {
        TcpStream::connect(find_logged_word("on TCP ")?)?.into()
    } else {
        tap.stdin.take().context("no standard input")?.into()
    });
    let started_at = Instant::now();
    for (index, chunk) in chunks.iter().enumerate() {
        std::thread::sleep(
            duration
                .mul_f64(index as f64 / chunks.len() as f64)
                .saturating_sub(started_at.elapsed()),
        );
        output.write_all(chunk)?;
    }
    drop(output);
    if options.starts_with("--listen") {
        kill_process(Pid::from_child(&tap), Signal::TERM)?;
    }
    let saved_count: f64 = find_logged_word(" saved ")?.parse()?;
    ensure!(tap.wait()?.success(), "tap {name} failed");
    let rate = saved_count / (read_child_cpu_seconds()? - initial_cpu_seconds);
    let core_percent = 100.0 * RECORDS_PER_SECOND / rate;
    println!(
        "{name}: saved {saved_count} of {record_count} records, {rate:.0} per CPU-second, {core_percent:.1}% of a core"
    );
    Ok(())
}

/// Returns the user and system time of the children that have ended.
fn read_child_cpu_seconds() -> Result<f64> {
    const TICKS_PER_SECOND: f64 = 100.0;
    let statistics = fs::read_to_string("/proc/self/stat")?;
    Ok(statistics
        .split(' ')
        .skip(15)
        .take(2)
        .map(str::parse::<f64>)
        .sum::<Result<f64, _>>()?
        / TICKS_PER_SECOND)
}
