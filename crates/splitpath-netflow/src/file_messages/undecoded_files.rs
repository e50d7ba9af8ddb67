//! Lifts the mark of a file that lacked its templates, once its messages are sent again, in any files.

use super::MAX_ENTRY_COUNT;
use crate::{Defect, DefectKind, Output};
use serde::{Deserialize, Serialize};
use splitpath_record::{DatedQuality, SequenceSet, SourceQuality};
use std::collections::VecDeque;
use std::ops::Range;
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

#[derive(Clone, Default)]
struct CurrentFile {
    digest: u64,
    /// Those of its first and its last message.
    message_digests: Option<[u64; 2]>,
    /// The ledger lists a file with records, so its other sets never count when it is sent again.
    has_records: bool,
    unreported_mark: Option<DatedQuality>,
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct UndecodedFiles {
    /// With the digest of their file. The latest comes first, and the oldest becomes final beyond `MAX_ENTRY_COUNT`.
    marks: VecDeque<(u64, DatedQuality)>,
    /// The digest of each marked file, with those of its first and its last message, until they are read again.
    #[serde(with = "splitpath_record::since_v5")]
    awaited_messages: Vec<(u64, Vec<u64>)>,
    #[serde(skip)]
    current_file: Option<CurrentFile>,
}

fn report_mark(DatedQuality { time_ms, quality }: DatedQuality, output: &mut dyn Output) {
    output.report_defect(&Defect {
        kind: DefectKind::Loss(&quality),
        cause: match quality.is_retraction() {
            true => "the file is decoded again, so the mark of its missing templates is replaced",
            false => "sets at the beginning of the file lack their templates",
        },
        content: &[],
        time_ms: Some(time_ms),
    });
}

impl UndecodedFiles {
    pub fn add_message(&mut self, message: &[u8], has_records: bool, output: &mut dyn Output) {
        let file = self.current_file.get_or_insert_default();
        file.digest = xxh3_64_with_seed(message, file.digest);
        file.has_records |= has_records;
        if !file.has_records || !self.awaited_messages.is_empty() {
            let digest = xxh3_64(message);
            file.message_digests.get_or_insert([digest; 2])[1] = digest;
            for (_, awaited) in &mut self.awaited_messages {
                awaited.retain(|&other| other != digest);
            }
        }
        if let Some(mark) = file.unreported_mark.take_if(|_| has_records) {
            report_mark(mark, output);
        }
    }

    /// Adds a set without a template to the current file's mark. Returns false if the caller must report it as final.
    pub fn add_set(&mut self, time_ms: Range<u64>) -> bool {
        let Some(file) = self.current_file.as_mut().filter(|file| !file.has_records) else {
            return false;
        };
        let mark = file.unreported_mark.get_or_insert(DatedQuality {
            time_ms: time_ms.clone(),
            quality: SourceQuality::new_mark(),
        });
        mark.time_ms = mark.time_ms.start.min(time_ms.start)..mark.time_ms.end.max(time_ms.end);
        mark.quality.undecodable_sets += 1;
        true
    }

    /// Replaces the marks of the earlier files that the current one completes by its own mark, if any.
    pub fn finish_file(&mut self, output: &mut dyn Output) {
        let Some(file) = self.current_file.take() else {
            return;
        };
        let repeated = self.awaited_messages.extract_if(.., |(_, awaited)| awaited.is_empty());
        let file_digests = Vec::from_iter(repeated.map(|(digest, _)| digest).chain([file.digest]));
        for (_, mut mark) in self
            .marks
            .iter()
            .filter(|(digest, _)| file_digests.contains(digest))
            .cloned()
        {
            mark.quality = mark.quality.to_retraction();
            report_mark(mark, output);
        }
        self.marks.retain(|(digest, _)| !file_digests.contains(digest));
        if let Some(mark) = file.unreported_mark {
            report_mark(mark.clone(), output);
            self.marks.truncate(MAX_ENTRY_COUNT - 1);
            self.marks.push_front((file.digest, mark));
            (self.awaited_messages).extend(file.message_digests.map(|digests| (file.digest, digests.into())));
        }
        (self.awaited_messages).retain(|(awaited, _)| self.marks.iter().any(|(digest, _)| digest == awaited));
    }

    pub fn remove_withdrawn_times(&mut self, withdrawn_ms: &SequenceSet) {
        for (digest, mark) in std::mem::take(&mut self.marks) {
            let kept_ms = SequenceSet::from(mark.time_ms.clone()).difference(withdrawn_ms);
            self.marks
                .extend(mark.select_parts(&kept_ms).map(|part| (digest, part)));
        }
    }
}
