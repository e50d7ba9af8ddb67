//! Compares the decoder and the link selection with those of b970687 (`old`, `oldrec`) on random templates and records.
use new::testing::*;
use splitpath_netflow as new;
#[derive(Default)]
struct Log<S> {
    records: Vec<String>,
    defects: Vec<String>,
    s: [S; 2],
}
macro_rules! implement_output {
    ($m:ident,$r:ident) => {
        impl $m::RecordOutput for Log<$m::LinkSelector> {
            fn emit_record(&mut self, _: &$r::Record) {
                unreachable!()
            }
            fn emit_exported_run(&mut self, run: &$m::ExportedRun) {
                for &row in run.records.rows {
                    self.records.push(format!(
                        "{:?} {:?}",
                        run.records.get_record(row),
                        run.get_observation(row)
                    ));
                }
                for i in 0..2 {
                    let o = $m::LinkOptions::new("l", &["1".parse().unwrap()][..i]).unwrap();
                    let mut f = $m::LinkFindings::default();
                    let p = $m::SubscriberPrefixes::new(&[
                        "0.0.0.1/32".parse().unwrap(),
                        "9.0.0.0/8".parse().unwrap(),
                        "::1/128".parse().unwrap(),
                    ]);
                    self.s[i].select_records(&o, p.as_ref(), run, &mut f, |r| {
                        for row in r.rows {
                            self.records
                                .push(format!("{i} {} {:?}", row.index(), row.direction))
                        }
                    });
                    self.records.push(format!(
                        "{:?} {:?}",
                        Vec::from_iter(f.take_qualities().map(|d| (
                            d.time_ms,
                            d.quality.filtered_bytes,
                            d.quality.rejected_bytes
                        ))),
                        f.rejection_cause
                    ));
                }
            }
        }
        impl $m::Output for Log<$m::LinkSelector> {
            fn report_defect(&mut self, d: &$m::Defect) {
                if let $m::DefectKind::RejectedRecord { .. } | $m::DefectKind::UndecodableSet = d.kind {
                    self.defects
                        .push(format!("{:?}", (d.kind, d.cause, d.content, &d.time_ms)));
                }
            }
        }
    };
}
implement_output!(old, oldrec);
implement_output!(new, splitpath_record);
const NOW: u64 = 1_800_000_000_000;
fn main() {
    let (mut records, mut defects, mut bad) = (0, 0, 0);
    for seed in 0..20000 {
        let r = &mut fastrand::Rng::with_seed(seed);
        let mut fields: Vec<FieldSpecifier> = Vec::new();
        for (id, l) in [(8, 4), (12, 4), (7, 2), (11, 2), (4, 1)] {
            if r.u8(..60) > 0 {
                fields.push((0, id, if l < 4 && r.u8(..10) == 0 { 4 } else { l }));
            }
        }
        for (id, l) in [(1, 8), (1, 4), (2, 8), (152, 8), (153, 8), (6, 1), (10, 4), (14, 2)] {
            if r.bool() {
                fields.push((0, id, l));
            }
        }
        let rare: &[FieldSpecifier] = &[
            (0, 27, 16),
            (0, 28, 16),
            (0, 23, 4),
            (0, 24, 4),
            (0, 85, 8),
            (0, 86, 8),
            (0, 231, 4),
            (0, 232, 4),
            (0, 298, 4),
            (0, 299, 4),
            (0, 352, 4),
            (29305, 1, 8),
            (29305, 2, 4),
            (29305, 85, 8),
            (29305, 6, 1),
            (6871, 14, 1),
            (6871, 15, 1),
            (6871, 16398, 1),
            (0, 150, 4),
            (0, 151, 4),
            (0, 154, 8),
            (0, 155, 8),
            (0, 22, 4),
            (0, 21, 4),
            (0, 22, 4),
            (0, 21, 4),
            (0, 158, 4),
            (0, 159, 4),
            (0, 161, 4),
            (0, 160, 8),
            (0, 136, 1),
            (0, 239, 1),
            (0, 58, 2),
            (0, 59, 2),
            (0, 61, 1),
            (0, 48, 1),
            (0, 89, 1),
            (0, 34, 2),
            (0, 233, 1),
            (0, 230, 1),
            (0, 323, 8),
            (0, 225, 4),
            (0, 226, 4),
            (0, 225, 4),
            (0, 226, 4),
            (0, 228, 2),
            (0, 148, 4),
            (0, 130, 4),
            (0, 95, 4),
            (0, 96, 65535),
            (0, 96, 20),
            (6871, 33, 2),
            (35632, 188, 65535),
            (35632, 187, 64),
            (9, 12235, 65535),
            (35632, 184, 65535),
            (0, 30000, 1),
            (0, 999, 65535),
        ];
        for &f in rare {
            if r.u8(..7) == 0 {
                fields.push(f);
            }
        }
        r.shuffle(&mut fields);
        let version = if r.u8(..4) == 0 {
            fields.retain(|f| f.0 == 0);
            9
        } else {
            10
        };
        let mut e = TestExporter::new(version, NOW);
        e.uptime_ms = 500_000;
        let mut messages = vec![e.encode_message(&e.encode_template(256, 0, &fields), 0)];
        for _ in 0..3 {
            let n = if r.u8(..8) == 0 {
                r.usize(60..80)
            } else {
                r.usize(1..20)
            };
            let mut c = Vec::new();
            for _ in 0..n {
                for &(_, id, l) in &fields {
                    if l > 16 {
                        let long = "x".repeat(300);
                        let t = *r
                            .choice(&[
                                "",
                                "tls",
                                "SSL",
                                "ssl",
                                "unknown",
                                "sip",
                                " dns ",
                                "a.example",
                                "A.Example.:443",
                                "b.example.",
                                "h1",
                                "bittorrent-protocol-x",
                                "a\0b",
                                &long,
                                &long[..47],
                                &long[..48],
                                &long[..15],
                                &long[..31],
                            ])
                            .unwrap();
                        let mut t = t.as_bytes().to_vec();
                        if id == 12235 && r.bool() {
                            t.splice(0..0, *b"\x03\x00\x00\x50\x34\x02");
                        }
                        if l == 65535 {
                            if t.len() > 254 {
                                c.push(255);
                                c.extend((t.len() as u16).to_be_bytes());
                            } else {
                                c.push(t.len() as u8);
                            }
                        } else {
                            t.resize(l.into(), 0);
                        }
                        c.extend(t);
                        continue;
                    }
                    let start = *r.choice(&[400_000, 400_000, 70_000, 2500]).unwrap();
                    let end = r.u64(..4) * 1000 + r.u64(..2) * 60_000;
                    let v = match id {
                        34 => r.u64(..3) * 50,
                        48 => r.u64(..20) / 19,
                        1 => {
                            if r.u8(..100) == 0 {
                                r.u64(..) | 1
                            } else {
                                r.u64(1..5)
                            }
                        }
                        _ if r.u8(..200) == 0 => r.u64(..),
                        152 => NOW - start,
                        153 | 323 => NOW - end,
                        150 => (NOW - start) / 1000,
                        151 => (NOW - end) / 1000,
                        154 => ((NOW - start) / 1000 + 2_208_988_800) << 32,
                        155 => ((NOW - end) / 1000 + 2_208_988_800) << 32,
                        22 => 500_000 - start,
                        21 => 500_000 - end,
                        158 => start * 1000,
                        159 => end * 1000,
                        161 => end,
                        160 => NOW - 500_000,
                        4 => *r.choice(&[6, 6, 17, 1]).unwrap(),
                        6 | 15 | 16398 => r.u64(..32),
                        33 => *r.choice(&[0, 53, 443]).unwrap(),
                        89 => r.u64(..256),
                        233 => r.u64(..6),
                        8 | 12 | 7 | 11 | 27 | 28 | 10 => r.u64(..2),
                        _ => r.u64(..4),
                    };
                    c.extend(&u128::from(v).to_be_bytes()[16 - usize::from(l)..]);
                }
            }
            messages.push(e.encode_message(&encode_set(256, &c), n));
        }
        let (mut a, mut b, mut la, mut lb) = (
            old::Collector::default(),
            new::Collector::default(),
            Log::default(),
            Log::default(),
        );
        let (totals, direction) = (r.u8(..10) == 0, r.u8(..5) == 0);
        macro_rules! run {
            ($c:ident,$l:ident,$m:ident) => {
                $c.settings.options.has_running_totals = totals;
                $c.settings
                    .options
                    .field_mappings
                    .push("inspected=30000".parse().unwrap());
                if direction {
                    $c.settings
                        .options
                        .field_mappings
                        .push("direction=61".parse().unwrap());
                }
                for m in &messages {
                    $c.decode_message($m::Exporter::Local, m, NOW, &mut $l);
                }
                $c.close_exporter($m::Exporter::Local, &mut $l);
            };
        }
        run!(a, la, old);
        run!(b, lb, new);
        records += la.records.len();
        defects += la.defects.len();
        for (x, y) in [(&la.records, &lb.records), (&la.defects, &lb.defects)] {
            if x != y {
                bad += 1;
                if bad < 5 {
                    println!(
                        "seed {seed} {fields:?} {} {}\n{:#?}",
                        x.len(),
                        y.len(),
                        x.iter().zip(y).find(|(x, y)| x != y)
                    );
                }
            }
        }
    }
    println!("{records} records, {defects} defects, {bad} differences");
}
