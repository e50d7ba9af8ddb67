//! Divides a link's IPFIX messages into files, and those into commands.

use super::link::SimulatedLink;
use super::stream::choose_boundary;
use crate::random::choose_value;
use fastrand::Rng;
use splitpath_record::time::INTERVAL_MS;
use std::net::IpAddr;
use std::ops::Range;

/// One run of `splitpath tap FILE...`.
#[derive(Clone)]
pub(super) struct FileCommand {
    pub exporter: IpAddr,
    /// The message indexes of each file.
    pub files: Vec<Vec<usize>>,
    /// The process is killed after this time, unless it has finished.
    pub crash_delay_ms: Option<u64>,
}

impl std::fmt::Debug for FileCommand {
    fn fmt(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        write!(formatter, "{}, crash after {:?} ms", self.exporter, self.crash_delay_ms)?;
        (self.files.iter()).try_for_each(|file| {
            let (first, last) = (file[0], file[file.len() - 1]);
            write!(formatter, ", {} messages from {first} to {last}", file.len())
        })
    }
}

pub(super) struct FilePlanner<'a> {
    random: Rng,
    link: &'a SimulatedLink,
    /// No command crashes, and each file has the templates and options of its records.
    is_order_free: bool,
}

impl<'a> FilePlanner<'a> {
    pub fn new(random: Rng, link: &'a SimulatedLink, is_order_free: bool) -> Self {
        Self {
            random,
            link,
            is_order_free,
        }
    }

    /// Returns commands with the messages of `export_ms`, which begins and ends at interval boundaries. They lack some
    /// unless the link is healthy.
    pub fn plan_commands(&mut self, export_ms: Range<u64>) -> Vec<FileCommand> {
        let is_healthy = self.link.kind.is_healthy;
        let mut commands: Vec<(u64, FileCommand)> = Vec::new();
        for exporter in self
            .link
            .list_ipfix_exporters()
            .into_iter()
            .filter(|_| !export_ms.is_empty())
        {
            for (index, (start_ms, file)) in self.plan_files(exporter, export_ms.clone()).into_iter().enumerate() {
                match commands.last_mut().filter(|_| index > 0 && self.random.u8(..3) == 0) {
                    Some((_, command)) => command.files.push(file),
                    None => {
                        let command = FileCommand {
                            exporter,
                            files: vec![file],
                            crash_delay_ms: None,
                        };
                        commands.push((start_ms, command));
                    }
                }
            }
        }
        commands.sort_by_key(|&(start_ms, _)| start_ms);
        if !(is_healthy && self.link.is_stateful()) && self.random.u8(..3) > 0 {
            self.random.shuffle(&mut commands);
        }
        let mut runs = Vec::new();
        for (_, command) in commands {
            let has_crash = !self.is_order_free && self.random.u8(..8) == 0;
            runs.extend(has_crash.then(|| FileCommand {
                crash_delay_ms: Some(self.random.u64(..200)),
                ..command.clone()
            }));
            runs.extend((!has_crash || is_healthy || self.random.bool()).then_some(command));
        }
        runs
    }

    /// Returns the files of `exporter`, oldest first, each with the time from which its messages are new.
    fn plan_files(&mut self, exporter: IpAddr, export_ms: Range<u64>) -> Vec<(u64, Vec<usize>)> {
        let (link, random) = (self.link, &mut self.random);
        let is_self_contained = link.kind.is_healthy || self.is_order_free || random.bool();
        let mut cuts_ms = vec![export_ms.start, export_ms.end];
        for _ in 0..random.usize(..6) {
            cuts_ms.push(match is_self_contained {
                true => choose_boundary(random, export_ms.clone()),
                false => random.u64(export_ms.clone()),
            });
        }
        cuts_ms.sort();
        cuts_ms.dedup();
        let loss_probabilities: &[f64] = match link.kind.is_healthy || random.u8(..3) == 0 {
            true => &[0.0],
            false => &[0.0, 0.0, 0.0, 0.0, 0.03, 1.0],
        };
        let mut files = Vec::new();
        for &[start_ms, end_ms] in cuts_ms.array_windows() {
            let time_ms = start_ms - choose_value(random, &[0, 0, 0, 1, 4]) * INTERVAL_MS..end_ms;
            let loss_probability = choose_value(random, loss_probabilities);
            let file = Vec::from_iter((0..link.messages.len()).filter(|&index| {
                let message = &link.messages[index];
                let is_kept = self.is_order_free && message.is_refresh && loss_probability < 1.0;
                time_ms.contains(&message.time_ms)
                    && link.get_stream(index).address == exporter
                    && (is_kept || random.f64() >= loss_probability)
            }));
            files.extend((!file.is_empty()).then_some((start_ms, file)));
        }
        files
    }
}
