//! The TOML file of `splitpath links apply`: interfaces, exporter profiles, capacities and groups.

use crate::profile_file::{Table, describe_line, parse_profile_tables, parse_toml};
use crate::{FileMode, ValueChange, apply_profile_file, list_value_changes};
use anyhow::{Context, Result, anyhow, bail, ensure};
use serde::Deserialize;
use splitpath_record::time::format_time;
use splitpath_record::{
    EffectiveDates, ExporterProfile, ExporterProfiles, InterfaceNames, LinkChange, LinkInput, LinkInterface,
    LinkSettings, MAX_VLAN_ID, Timeline,
};
use std::collections::{BTreeMap, BTreeSet};
use std::net::IpAddr;
use std::ops::Range;
use toml::{Spanned, Value};

#[derive(Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
struct FileTables {
    exporter: Table<Table<Value>>,
    link: Table<LinkTable>,
    group: Table<GroupTable>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct LinkTable {
    tap: Option<String>,
    interfaces: Option<Vec<Spanned<InterfaceTable>>>,
    capacity: Option<Spanned<Value>>,
    exporter: Option<Table<Table<Value>>>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct InterfaceTable {
    /// The name of a profile, or an address.
    exporter: Option<String>,
    index: Option<u32>,
    name: Option<String>,
    vlan: Option<u16>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct GroupTable {
    links: Vec<Spanned<String>>,
}

/// What a file is checked against, beside the link settings.
#[derive(Clone)]
pub struct LinkFileContext {
    pub dates: EffectiveDates,
    /// Each registered link, with the name of the live tap process that may be feeding it.
    pub registered_links: BTreeMap<String, Option<String>>,
    /// What the exporters have announced to each tap process.
    pub interface_names: BTreeMap<String, InterfaceNames>,
    pub parse_rate: fn(&str) -> Result<u64, String>,
}

/// What a file has changed.
#[derive(Debug, Default)]
pub struct LinkFileEffect {
    /// The links that must be registered.
    pub new_links: Vec<String>,
    pub changes: Vec<ValueChange>,
}

struct FileApplication<'a> {
    text: &'a str,
    settings: &'a mut LinkSettings,
    context: &'a LinkFileContext,
    effect: LinkFileEffect,
}

/// Whether a top-level `profile` applies to a link with `interfaces`.
pub(crate) fn describes_interfaces(profile: &ExporterProfile, interfaces: &[LinkInterface]) -> bool {
    let is_described = |address| profile.addresses.is_empty() || profile.addresses.contains(&address);
    (interfaces.iter()).any(|interface| interface.exporter.is_none_or(is_described))
}

/// Changes the values of `settings` that `text` has. An error names its line, and leaves `settings` half changed.
pub fn apply_link_file(text: &str, settings: &mut LinkSettings, context: &LinkFileContext) -> Result<LinkFileEffect> {
    let FileTables { exporter, link, group } = parse_toml(text)?;
    ensure!(
        !link.is_empty() || !group.is_empty(),
        "line 1: expected a table [link.NAME] or [group.NAME]"
    );
    let mut unused_offsets =
        BTreeMap::from_iter(exporter.keys().map(|name| (name.get_ref().clone(), name.span().start)));
    let shared = parse_profile_tables(text, exporter)?;
    let previous = settings.clone();
    let mut application = FileApplication {
        text,
        settings,
        context,
        effect: LinkFileEffect::default(),
    };
    let mut offsets = Vec::new();
    for (name, table) in link {
        let (used_names, interface_offsets) = application.apply_link(&name, table, &shared)?;
        unused_offsets.retain(|name, _| !used_names.contains(name));
        offsets.extend(interface_offsets.map(|interfaces| (name, interfaces)));
    }
    if let Some((name, &offset)) = unused_offsets.first_key_value() {
        let line = describe_line(text, offset);
        bail!(
            "{line}: no link has an interface of the exporter {name:?}; name it in one, or use [link.NAME.exporter.{name}]"
        );
    }
    for (name, interfaces) in &offsets {
        application.check_tap(name, interfaces)?;
    }
    for (name, table) in group {
        application.apply_group(&name, table)?;
    }
    Ok(LinkFileEffect {
        changes: list_value_changes(&previous, application.settings),
        ..application.effect
    })
}

/// The interfaces of a link, each with its offset in the file.
type InterfaceOffsets = Vec<(LinkInterface, usize)>;

impl FileApplication<'_> {
    fn describe_line<T>(&self, value: &Spanned<T>) -> String {
        describe_line(self.text, value.span().start)
    }

    fn is_link(&self, name: &String) -> bool {
        self.context.registered_links.contains_key(name) || self.effect.new_links.contains(name)
    }

    /// Applies `change`, which sets a value in `timeline`, up to the next scheduled one.
    fn apply_dated_change<T: Clone + Default + PartialEq>(
        &mut self,
        change: &LinkChange,
        timeline: Option<Timeline<T>>,
    ) -> Result<()> {
        let mut dates = self.context.dates;
        if let Some(timeline) = timeline {
            let time_ms = dates.end_at_scheduled_change(dates.resolve_period(true)?, &timeline);
            dates.to_ms = Some(time_ms.end).filter(|&end_ms| end_ms < u64::MAX);
        }
        self.settings.apply_change(change, dates).map(drop)
    }

    /// Returns the names of the `shared` profiles that concern the link, and its interfaces if `table` lists them.
    fn apply_link(
        &mut self,
        spanned_name: &Spanned<String>,
        table: LinkTable,
        shared: &ExporterProfiles,
    ) -> Result<(BTreeSet<String>, Option<InterfaceOffsets>)> {
        let (name, line) = (spanned_name.get_ref(), self.describe_line(spanned_name));
        let mut profiles = parse_profile_tables(self.text, table.exporter.unwrap_or_default())?;
        let (mut used_names, mut offsets) = (BTreeSet::new(), None);
        if let Some(tables) = table.interfaces {
            let stored_tap = self.find_input(name).map(|input| input.tap.clone());
            let tap = table.tap.or(stored_tap).unwrap_or_else(|| name.clone());
            let mut resolved = Vec::new();
            for table in tables {
                let interfaces = (self.resolve_interface(table.get_ref(), &tap, [&profiles, shared]))
                    .with_context(|| self.describe_line(&table))?;
                resolved.extend(interfaces.into_iter().map(|interface| (interface, table.span().start)));
            }
            resolved.sort();
            resolved.dedup_by_key(|(interface, _)| interface.get_key());
            let interfaces = Vec::from_iter(resolved.iter().map(|(interface, _)| interface.clone()));
            for (exporter, profile) in shared
                .iter()
                .filter(|(_, profile)| describes_interfaces(profile, &interfaces))
            {
                used_names.insert(exporter.clone());
                profiles.entry(exporter.clone()).or_insert_with(|| profile.clone());
            }
            self.set_input(name, LinkInput { tap, interfaces })
                .with_context(|| line.clone())?;
            offsets = Some(resolved);
        } else {
            ensure!(
                table.tap.is_none(),
                "{line}: link {name:?} has a tap, but no interfaces"
            );
            ensure!(
                self.is_link(name),
                "{line}: link {name:?} is not registered, and has no interfaces"
            );
        }
        if !profiles.is_empty() {
            let merge_profiles =
                |timeline: &mut _| apply_profile_file(timeline, &profiles, FileMode::Merge, self.context.dates);
            (self.settings.edit_profiles(name, merge_profiles)).with_context(|| format!("{line}: link {name:?}"))?;
        }
        if let Some(capacity) = table.capacity {
            let text = (capacity.get_ref().as_str()).map_or_else(|| capacity.get_ref().to_string(), str::to_owned);
            let line = self.describe_line(&capacity);
            let change = LinkChange::SetCapacity {
                links: [name.clone()].into(),
                bits_per_second: (self.context.parse_rate)(&text)
                    .map_err(|error| anyhow!("{line}: invalid capacity: {error}"))?,
            };
            self.apply_dated_change(&change, self.settings.capacities.get(name).cloned())?;
        }
        Ok((used_names, offsets))
    }

    /// Returns one interface for each address of the exporter of `table`.
    fn resolve_interface(
        &self,
        table: &InterfaceTable,
        tap: &str,
        profiles: [&ExporterProfiles; 2],
    ) -> Result<Vec<LinkInterface>> {
        let InterfaceTable { name, vlan, .. } = table;
        ensure!(
            vlan.is_none_or(|id| id <= MAX_VLAN_ID),
            "expected a vlan from 0 to {MAX_VLAN_ID}, got {}",
            vlan.unwrap_or(0)
        );
        let addresses = match &table.exporter {
            None => BTreeSet::new(),
            Some(exporter) => match profiles.iter().find_map(|profiles| profiles.get(exporter)) {
                Some(profile) => profile.addresses.clone(),
                None => [
                    (exporter.parse().map(|address: IpAddr| address.to_canonical()).ok()).with_context(|| {
                        format!(
                            "the exporter {exporter:?} is neither an IP address nor the name of a table [exporter.NAME]"
                        )
                    })?,
                ]
                .into(),
            },
        };
        let exporters = self.context.interface_names.get(tap).into_iter().flatten();
        let announced = exporters.filter(|(address, _)| addresses.is_empty() || addresses.contains(address));
        let named = (announced.flat_map(|(_, names)| names)).filter(|(_, announced)| Some(*announced) == name.as_ref());
        let named_indexes = Vec::from_iter(BTreeSet::from_iter(named.map(|(&index, _)| index)));
        let index = match (table.index, name, &named_indexes[..]) {
            (None, None, _) => bail!("an interface needs an index or a name"),
            (Some(index), Some(name), [_, ..]) if !named_indexes.contains(&index) => {
                bail!(
                    "the interface {name:?} now has the index {}, not {index}",
                    named_indexes[0]
                )
            }
            (Some(index), ..) | (None, _, &[index]) => index,
            (None, Some(name), []) => bail!(
                "no such exporter has announced the interface {name:?} to tap {tap:?}; see `splitpath exporters list`, or give its index"
            ),
            (None, Some(name), _) => {
                bail!("the interface {name:?} has the indexes {named_indexes:?}; give its exporter or index")
            }
        };
        let any_exporter = addresses.is_empty().then_some(None);
        let create_interface = |exporter| LinkInterface {
            exporter,
            index,
            vlan: *vlan,
            name: name.clone(),
        };
        Ok(addresses
            .into_iter()
            .map(Some)
            .chain(any_exporter)
            .map(create_interface)
            .collect())
    }

    /// Returns the times at which a changed mapping applies. It never applies to messages that have arrived.
    fn get_mapping_period(&self) -> Range<u64> {
        let EffectiveDates { from_ms, to_ms, now_ms } = self.context.dates;
        from_ms.unwrap_or(0).max(now_ms)..to_ms.unwrap_or(u64::MAX)
    }

    fn find_input(&self, link: &str) -> Option<&LinkInput> {
        self.settings
            .inputs
            .get(link)?
            .get_value(self.get_mapping_period().start)
    }

    fn set_input(&mut self, link: &String, input: LinkInput) -> Result<()> {
        let (dates, time_ms) = (self.context.dates, self.get_mapping_period());
        if !self.is_link(link) {
            splitpath_record::check_path_segment(link)?;
            splitpath_record::check_tap_name(link)?;
            ensure!(
                !self.settings.groups.contains_key(link),
                "{link:?} is the name of a group"
            );
            self.effect.new_links.push(link.clone());
        }
        if let Some(Some(running)) = self.context.registered_links.get(link) {
            ensure!(
                *running == input.tap,
                "link {link:?} is fed by the tap {running:?}, not by {:?}; stop that tap in order first",
                input.tap
            );
        }
        let mut timeline: Timeline<_> = self.settings.inputs.get(link).cloned().unwrap_or_default();
        timeline.set_value(dates.end_at_scheduled_change(time_ms, &timeline), input);
        if self.settings.inputs.get(link) != Some(&timeline) {
            let from_ms = dates.resolve_period(true)?.start;
            ensure!(
                dates.from_ms.is_none() || from_ms >= dates.now_ms,
                "the interfaces of link {link:?} cannot change at {}, which is past; omit --from, and correct earlier \
                 records with `splitpath records move`",
                format_time(from_ms)
            );
            self.settings.inputs.insert(link.clone(), timeline);
        }
        Ok(())
    }

    /// Checks the link `name` against the other links of its tap.
    fn check_tap(&self, name: &Spanned<String>, interfaces: &InterfaceOffsets) -> Result<()> {
        let Some(LinkInput { tap, .. }) = self.find_input(name.get_ref()) else {
            return Ok(());
        };
        let line = self.describe_line(name);
        ensure!(
            self.is_link(tap),
            "{line}: the tap {tap:?} is neither registered nor a link of this file"
        );
        if let Some(other) = self
            .find_input(tap)
            .map(|input| &input.tap)
            .filter(|other| *other != tap)
        {
            bail!("{line}: the tap {tap:?} is itself a link of the tap {other:?}");
        }
        let own_timeline = &self.settings.inputs[name.get_ref()];
        let time_ms = (self.context.dates).end_at_scheduled_change(self.get_mapping_period(), own_timeline);
        for (link, timeline) in self.settings.inputs.iter().filter(|(link, _)| *link != name.get_ref()) {
            let inputs = timeline
                .iter_periods(time_ms.clone())
                .filter(|(_, input)| input.tap == *tap);
            for other in inputs.flat_map(|(_, input)| &input.interfaces) {
                if let Some((_, offset)) = interfaces.iter().find(|(own, _)| own.get_key() == other.get_key()) {
                    let line = describe_line(self.text, *offset);
                    bail!("{line}: the interface {} also belongs to link {link:?}", other.index);
                }
            }
        }
        Ok(())
    }

    fn apply_group(&mut self, spanned_name: &Spanned<String>, GroupTable { links }: GroupTable) -> Result<()> {
        let (name, line) = (spanned_name.get_ref(), self.describe_line(spanned_name));
        ensure!(!self.is_link(name), "{line}: group {name:?} has the name of a link");
        splitpath_record::check_path_segment(name).with_context(|| line.clone())?;
        if let Some(link) = links.iter().find(|link| !self.is_link(link.get_ref())) {
            bail!(
                "{}: link {:?} is neither registered nor in this file",
                self.describe_line(link),
                link.get_ref()
            );
        }
        let change = match links.is_empty() {
            true if !self.settings.groups.contains_key(name) => return Ok(()),
            true => LinkChange::RemoveGroup { name: name.clone() },
            false => LinkChange::SetGroup {
                name: name.clone(),
                links: links.into_iter().map(Spanned::into_inner).collect(),
            },
        };
        self.apply_dated_change(&change, self.settings.groups.get(name).cloned())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::format_link_file;
    use splitpath_record::time::{HOUR_MS, MIN_TIME_MS};

    const NOW_MS: u64 = MIN_TIME_MS + 1000 * HOUR_MS + 1234;
    const FILE: &str = "[exporter.edge]\naddresses = ['192.0.2.1', '192.0.2.2']\nactive_timeout = '60s'\n\
        [link.a]\ncapacity = 100\ninterfaces = [{ exporter = 'edge', name = 'Te0/1.200' }]\n\
        [link.'b c']\ntap = 'a'\ninterfaces = [{ index = 12, vlan = 7 }, { exporter = '::ffff:192.0.2.9', index = 1 }]\n\
        [link.'b c'.exporter.edge]\naddresses = ['192.0.2.1']\n\
        [link.csv.exporter.files]\nnumbering = 'none'\n[group.peers]\nlinks = ['a', 'b c']\n";

    fn apply_text(text: &str, settings: &mut LinkSettings, from_ms: Option<u64>) -> Result<LinkFileEffect> {
        let names = [(11, "Te0/1.200".to_owned())].into();
        let context = LinkFileContext {
            dates: EffectiveDates {
                from_ms,
                to_ms: None,
                now_ms: NOW_MS,
            },
            registered_links: [("a".into(), Some("a".into())), ("csv".into(), None)].into(),
            interface_names: [("a".into(), [([192, 0, 2, 1].into(), names)].into())].into(),
            parse_rate: |text| text.parse().map_err(|_| format!("got {text}")),
        };
        apply_link_file(text, settings, &context)
    }

    #[test]
    fn exported_file_gives_the_same_settings_and_changes_nothing() {
        let mut settings = LinkSettings::default();
        let effect = apply_text(FILE, &mut settings, None).unwrap();
        assert_eq!((effect.new_links, effect.changes.len()), (vec!["b c".to_owned()], 11));
        let interfaces = &settings.inputs["a"].get_value(NOW_MS).unwrap().interfaces;
        let create_key = |octet| (Some([192, 0, 2, octet].into()), 11, None);
        assert_eq!(
            Vec::from_iter(interfaces.iter().map(LinkInterface::get_key)),
            [1, 2].map(create_key)
        );
        assert_eq!(settings.inputs["a"].get_value(NOW_MS - 1), None);
        let (exported, mut restored) = (format_link_file(&settings, NOW_MS), LinkSettings::default());
        apply_text(&exported, &mut restored, None).unwrap();
        assert_eq!(restored, settings, "{exported}");
        assert_eq!(apply_text(&exported, &mut restored, None).unwrap().changes, []);
    }

    #[test]
    fn only_a_changed_mapping_is_refused_for_the_past() {
        let (mut settings, past_ms) = (LinkSettings::default(), Some(MIN_TIME_MS + 999 * HOUR_MS));
        let error = apply_text(FILE, &mut settings.clone(), past_ms).unwrap_err();
        assert!(format!("{error:#}").starts_with("line 4: the interfaces of link \"a\" cannot change"));
        apply_text(FILE, &mut settings, None).unwrap();
        let effect = apply_text(&FILE.replace("= 100", "= 400"), &mut settings, past_ms).unwrap();
        let expected = ValueChange {
            subject: "the capacity of link \"a\"".into(),
            time_ms: past_ms.unwrap()..u64::MAX,
            old_value: "100 bit/s".into(),
            new_value: "400 bit/s".into(),
        };
        assert_eq!(effect.changes, [expected]);
    }

    #[test]
    fn file_keeps_scheduled_values() {
        let (mut settings, later_ms) = (LinkSettings::default(), MIN_TIME_MS + 2000 * HOUR_MS);
        apply_text(FILE, &mut settings, None).unwrap();
        let replacements = [
            ("= 100", "= 400"),
            ("index = 12", "index = 13"),
            ("'a', 'b c'", "'a'"),
            ("60s", "30s"),
        ];
        let later_text = (replacements.iter()).fold(FILE.to_owned(), |text, (old, new)| text.replace(old, new));
        apply_text(&later_text, &mut settings, Some(later_ms)).unwrap();
        assert_eq!(apply_text(FILE, &mut settings, None).unwrap().changes, []);
        let scheduled = format_link_file(&settings, later_ms);
        let changed_text = FILE
            .replace("= 100", "= 200")
            .replace("index = 12", "index = 14")
            .replace("60s", "45s");
        assert_eq!(apply_text(&changed_text, &mut settings, None).unwrap().changes.len(), 3);
        assert_eq!(format_link_file(&settings, later_ms), scheduled);
    }

    #[test]
    fn errors_name_the_line_and_the_cause() {
        for (lines, expected) in [
            ("interface = []", "line 2: unknown field `interface`"),
            (
                "interfaces = [\n{ vlan = 1 }]",
                "line 3: an interface needs an index or a name",
            ),
            ("interfaces = [{ index = -1 }]", "line 2: invalid value"),
            ("interfaces = [{ index = 1, vlan = 4096 }]", "line 2: expected a vlan"),
            (
                "interfaces = [{ name = 'Gi1' }]",
                "line 2: no such exporter has announced",
            ),
            (
                "interfaces = [{ name = 'Te0/1.200', index = 1 }]",
                "line 2: the interface \"Te0/1.200\" now has",
            ),
            (
                "interfaces = [{ exporter = 'x', index = 1 }]",
                "line 2: the exporter \"x\" is neither",
            ),
            ("capacity = 'fast'", "line 2: invalid capacity"),
            (
                "tap = 'csv'\ninterfaces = []",
                "line 1: link \"a\" is fed by the tap \"a\"",
            ),
            ("[link.new]\ncapacity = 1", "line 2: link \"new\" is not registered"),
            (
                "[link.new]\ntap = 'x'\ninterfaces = []",
                "line 2: the tap \"x\" is neither",
            ),
            (
                "interfaces = [{ index = 1 }]\n[link.b]\ntap = 'a'\ninterfaces = [{ index = 1 }]",
                "line 2: the interface 1 also belongs to link \"b\"",
            ),
            (
                "[exporter.x]\nmeter = 'both'",
                "line 2: no link has an interface of the exporter",
            ),
            ("[link.a.exporter.x]\nmeter = 'all'", "line 3: invalid meter"),
            ("[group.g]\nlinks = ['a',\n'x']", "line 4: link \"x\" is neither"),
            (
                "[group.csv]\nlinks = ['a']",
                "line 2: group \"csv\" has the name of a link",
            ),
        ] {
            let result = apply_text(&format!("[link.a]\n{lines}"), &mut LinkSettings::default(), None);
            let error = format!("{:#}", result.unwrap_err());
            assert!(error.starts_with(expected), "{error}");
        }
    }
}
