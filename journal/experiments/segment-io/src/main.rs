//! Times synced appends, the read back and the deletion for each way of writing a segment.
//!
//! Usage: `cargo run --release -- DIRECTORY`. See `journal/design/segment-io.md`.

use rustix::fs::{FallocateFlags, OFlags, fallocate};
use rustix::time::{ClockId, clock_gettime};
use std::fs::{self, File};
use std::io;
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

const MEBIBYTE: usize = 1 << 20;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Preparation {
    Empty,
    Fallocated,
    Recycled,
}

/// Returns the CPU time that `work` takes on this thread, in nanoseconds per byte of `length`.
fn measure_cpu(length: usize, work: impl FnOnce() -> io::Result<()>) -> io::Result<f64> {
    let read_clock = || Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).unwrap();
    let start = read_clock();
    work()?;
    Ok((read_clock() - start).as_nanos() as f64 / length as f64)
}

fn run_case(path: &Path, flags: OFlags, preparation: Preparation, size: usize, buffer: &mut [u8]) -> io::Result<()> {
    // A virtual machine returns free pages to its host after some seconds. Without this pause, a case would reuse
    // the pages that the previous one freed, which a growing log cannot do.
    std::thread::sleep(Duration::from_secs(5));
    let length = (size * 1024).min(256 * MEBIBYTE);
    let file = File::options().read(true).write(true).create_new(true).custom_flags(flags.bits() as i32).open(path)?;
    match preparation {
        Preparation::Empty => {}
        Preparation::Fallocated => fallocate(&file, FallocateFlags::empty(), 0, length as u64)?,
        Preparation::Recycled => {
            (0..length).step_by(MEBIBYTE).try_for_each(|offset| file.write_all_at(buffer, offset as u64))?
        }
    }
    file.sync_all()?;
    let mut latencies = Vec::new();
    let write_cost = measure_cpu(length, || {
        for offset in (0..length).step_by(size) {
            let start = Instant::now();
            file.write_all_at(&buffer[..size], offset as u64)?;
            file.sync_data()?;
            latencies.push(start.elapsed().as_micros());
        }
        Ok(())
    })?;
    let read_size = MEBIBYTE / 4;
    let read_cost = measure_cpu(length, || {
        (0..length).step_by(read_size).try_for_each(|offset| file.read_exact_at(&mut buffer[..read_size], offset as u64))
    })?;
    drop(file);
    let delete_cost = measure_cpu(length, || fs::remove_file(path))?;
    latencies.sort_unstable();
    let [median, p99] = [50, 99].map(|percent| latencies[latencies.len() * percent / 100]);
    let mode = if flags.is_empty() { "buffered" } else { "direct" };
    println!(
        "{} KiB\t{mode} {preparation:?}\twrite {write_cost:.2}\tread {read_cost:.2}\tdelete {delete_cost:.2} ns/byte\t\
         p50 {median}\tp99 {p99} us",
        size >> 10
    );
    Ok(())
}

fn main() -> io::Result<()> {
    let path = PathBuf::from(std::env::args().nth(1).expect("usage: segment-io DIRECTORY")).join("segment");
    let mut allocation = vec![0x5a; MEBIBYTE + 4096];
    let start = allocation.as_ptr().align_offset(4096);
    for size in [32 << 10, 128 << 10, MEBIBYTE] {
        for flags in [OFlags::empty(), OFlags::DIRECT] {
            for preparation in [Preparation::Empty, Preparation::Fallocated, Preparation::Recycled] {
                run_case(&path, flags, preparation, size, &mut allocation[start..start + MEBIBYTE])?;
            }
        }
    }
    Ok(())
}
