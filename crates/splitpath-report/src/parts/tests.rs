//! Queries read nothing but sections, so they give the same answers if the sums equal the sections byte for byte.

use std::ops::Range;

use fastrand::Rng;
use splitpath_record::time::HOUR_MS;

use super::*;
use crate::testing::{START_MS, add_flow};
use crate::{Counters, Dimensions, HourContent, ReportVersion, SectionReader, SparseDimension, decode_versioned};

const SEEDS: Range<u64> = 0..20;

fn add_random_flows(hour: &mut HourContent, random: &mut Rng, flow_count: usize, application_count: u32) {
    for _ in 0..flow_count {
        let (offset_ms, tap) = (random.u64(..HOUR_MS), random.u8(..4).into());
        let direction = [Direction::In, Direction::Out][random.usize(..2)];
        let application = random.u32(..application_count);
        let label = format!("label{}", application / 10);
        let bytes = random.u64(1..1 << 62) >> random.u32(..60) | 1;
        add_flow(
            hour,
            offset_ms,
            (tap, direction),
            (&label, &application.to_string()),
            bytes,
        );
        let counters = Counters {
            bytes: bytes.into(),
            packets: 1,
            flows: 1,
        };
        let key = (START_MS + offset_ms, tap, direction);
        for (dimension, value) in [
            (SparseDimension::RemoteAs, random.u32(1..400)),
            (SparseDimension::Evidence, random.u32(1..4)),
        ] {
            (hour.totals).add_sparse_cells(dimension, key, &label.as_str().into(), [(value, counters)]);
        }
    }
}

fn list_tables(hour: &HourContent) -> Vec<(SectionKind, Vec<u8>)> {
    let version = ReportVersion::new(hour, "closed", None).unwrap();
    let tables = version
        .header
        .sections
        .iter()
        .filter(|section| section.kind.has_parts());
    Vec::from_iter(tables.map(|section| (section.kind, version.read_section(section).unwrap())))
}

/// Returns `others`, which have any frames and signs, followed by the part that completes them to `target`.
fn split_table<T: PartTable>(target: &[u8], others: Vec<Vec<u8>>, random: &mut Rng) -> Vec<Vec<u8>> {
    let subtract_tables = |frame: &T, added: &[T], subtracted: &[T]| {
        let runs = combine_tables(frame, added, subtracted, usize::MAX).unwrap().unwrap();
        decode_versioned::<T>(&encode_table(frame, &runs)).unwrap()
    };
    let mut parts = decode_parts::<T>(others).unwrap();
    for part in parts.iter_mut().filter(|_| random.bool()) {
        *part = subtract_tables(part, &[], std::slice::from_ref(part));
    }
    let target = [decode_versioned::<T>(target).unwrap()];
    parts.push(subtract_tables(&target[0], &target, &parts));
    parts.iter().map(encode_versioned).collect()
}

#[test]
fn any_split_into_signed_parts_sums_to_the_section() {
    for seed in SEEDS {
        let random = &mut Rng::with_seed(seed);
        let mut list_random_tables = |_| {
            let mut hour = HourContent::new(START_MS);
            let (flow_count, application_count) = (random.usize(1..2000), random.u32(1..60));
            add_random_flows(&mut hour, random, flow_count, application_count);
            list_tables(&hour)
        };
        let [targets, others @ ..] = [(); 5].map(&mut list_random_tables);
        for (kind, target) in targets {
            let mut others = others.concat();
            others.retain(|(other_kind, _)| *other_kind == kind && random.u8(..4) > 0);
            let others = Vec::from_iter(others.into_iter().map(|(_, table)| table));
            let parts = match kind {
                SectionKind::Cells(_) => split_table::<CellSection>(&target, others, random),
                _ => split_table::<SparseSection>(&target, others, random),
            };
            assert!(sum_parts(kind, parts).unwrap() == target, "seed {seed}, {kind:?}");
        }
    }
}

#[test]
fn sum_of_parts_has_the_cells_of_all() {
    let random = &mut Rng::with_seed(1);
    let mut whole = HourContent::new(START_MS);
    let mut parts = Vec::new();
    for application_count in [5, 20, 30] {
        let mut hour = HourContent::new(START_MS);
        add_random_flows(&mut hour, &mut random.clone(), 1000, application_count);
        add_random_flows(&mut whole, random, 1000, application_count);
        parts.push(find_full_table(&hour));
    }
    assert!(sum_parts(SectionKind::Cells(Dimensions::ALL), parts).unwrap() == find_full_table(&whole));
}

fn find_full_table(hour: &HourContent) -> Vec<u8> {
    let mut tables = list_tables(hour).into_iter();
    (tables.find(|(kind, _)| *kind == SectionKind::Cells(Dimensions::ALL)))
        .unwrap()
        .1
}

#[test]
fn repeated_corrections_store_little_and_leave_few_parts() {
    for seed in SEEDS.take(3) {
        let random = &mut Rng::with_seed(seed);
        let mut hour = HourContent::new(START_MS);
        add_random_flows(&mut hour, random, 20_000, 100);
        let mut stored = Vec::from_iter(list_tables(&hour).into_iter().map(|(kind, table)| (kind, vec![table])));
        let (mut added_bytes, mut whole_bytes) = (0, 0);
        for round in 0..30 {
            add_random_flows(&mut hour, random, 20, 100 + round);
            for (kind, target) in list_tables(&hour) {
                let Some((_, parts)) = stored.iter_mut().find(|(other_kind, _)| *other_kind == kind) else {
                    continue;
                };
                let addend = encode_addend(
                    kind,
                    &target.clone().into(),
                    parts.iter().cloned().map(Bytes::from).collect(),
                )
                .unwrap();
                let Addend { kept_count, content } = addend.unwrap_or_else(|| Addend {
                    kept_count: 0,
                    content: target.clone().into(),
                });
                added_bytes += content.len();
                whole_bytes += target.len();
                parts.truncate(kept_count);
                parts.push(content.into());
                assert!(parts.is_sorted_by(|left, right| left.len() >= MIN_SIZE_RATIO * right.len()));
                assert!(
                    sum_parts(kind, parts.clone()).unwrap() == target,
                    "seed {seed}, {kind:?}"
                );
            }
        }
        assert!(added_bytes < whole_bytes / 5, "{added_bytes} of {whole_bytes} bytes");
    }
}

#[test]
fn damaged_parts_fail_or_give_another_sum_without_a_panic() {
    let random = &mut Rng::with_seed(1);
    let mut hour = HourContent::new(START_MS);
    add_random_flows(&mut hour, random, 30, 20);
    for (kind, table) in list_tables(&hour) {
        for index in 0..table.len() {
            let mut damaged = table.clone();
            damaged[index] = random.u8(..);
            _ = sum_parts(kind, vec![damaged.clone(), table.clone()]);
            _ = sum_parts(kind, vec![table.clone(), damaged]);
            assert!(sum_parts(kind, vec![table[..index].to_vec(), table.clone()]).is_err());
        }
    }
}
