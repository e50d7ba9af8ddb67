//! Remembers when a firewall's connections began, for a collector that prints the time of each event as the start.
//!
//! The entries are in the table of running totals, so they are stored and evicted with the sums of the connections' updates.
//! An entry's `counted[0]` is the number of its creation events.

use crate::Collector;
use crate::continuation::MIN_UPDATE_INTERVAL_MS;
use crate::interim::{OpenHalf, TotalState};
use splitpath_record::mix_words;
use splitpath_record::time::HOUR_MS;
use std::ops::Range;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum ConnectionEvent {
    Creation,
    Update,
    Teardown,
}

#[derive(Default)]
pub struct ConnectionStart {
    pub start_ms: u64,
    /// If the event's bytes may count twice or at another time, the end of that time.
    pub unknown_until_ms: Option<u64>,
    /// The event is the teardown of a connection that began with an update, so its total may include unread updates.
    pub lacks_creation: bool,
}

impl ConnectionStart {
    fn new(start_ms: u64, unknown_until_ms: Option<u64>) -> Self {
        Self {
            start_ms,
            unknown_until_ms,
            lacks_creation: false,
        }
    }
}

impl Collector {
    /// `ids` has a hash of the exporter and one of the connection. `time_ms` is from the row's stated start to its event.
    pub fn find_connection_start(
        &mut self,
        ids: [u64; 2],
        event: ConnectionEvent,
        time_ms: Range<u64>,
    ) -> ConnectionStart {
        let [exporter_key, connection_key] = ids.map(|id| [id, mix_words(id, id)]);
        let table = &mut self.interim_table;
        let event_ms = time_ms.end;
        let create_entry = |start_ms| OpenHalf {
            stated_start: Some(start_ms),
            end_ms: event_ms,
            state: TotalState::default(),
        };
        // One earlier start shows that the exporter's rows keep their starts.
        if table.totals.remove_half(exporter_key).is_some() || !time_ms.is_empty() {
            table.totals.insert_half(exporter_key, create_entry(time_ms.start));
            return ConnectionStart::new(time_ms.start, None);
        }
        let mut known = table.totals.remove_half(connection_key);
        if let Some(mut entry) = known.take_if(|entry| entry.stated_start > Some(event_ms)) {
            // The start identifies the sum of the updates, so the teardown cannot subtract those before it.
            entry.state.lacks_history |= event != ConnectionEvent::Creation;
            table.totals.insert_half(connection_key, entry);
            return ConnectionStart::new(event_ms, (event != ConnectionEvent::Creation).then_some(entry.end_ms));
        }
        let lacks_history = event != ConnectionEvent::Creation && known.is_some_and(|entry| entry.state.lacks_history);
        let has_creation = event == ConnectionEvent::Creation || known.is_some_and(|entry| entry.state.counted[0] > 0);
        let start_ms = match (event, known.and_then(|entry| entry.stated_start)) {
            (ConnectionEvent::Creation, _) => event_ms,
            (_, Some(start_ms)) => start_ms,
            (ConnectionEvent::Teardown, None) => return ConnectionStart::new(event_ms, Some(event_ms)),
            (ConnectionEvent::Update, None) => {
                // A start before a recent loss of the table keeps the teardown from counting earlier updates again.
                let lost_ms = table.overflowed_until_ms.max(table.unknown_until_ms);
                let latest_ms = event_ms - MIN_UPDATE_INTERVAL_MS;
                if lost_ms + HOUR_MS > event_ms {
                    latest_ms.min(lost_ms)
                } else {
                    latest_ms
                }
            }
        };
        let mut entry = create_entry(start_ms);
        entry.state.lacks_history = lacks_history;
        entry.state.counted[0] = has_creation.into();
        table.totals.insert_half(connection_key, entry);
        let is_teardown = event == ConnectionEvent::Teardown;
        ConnectionStart {
            start_ms,
            unknown_until_ms: (is_teardown && lacks_history).then_some(event_ms),
            lacks_creation: is_teardown && !has_creation,
        }
    }
}
