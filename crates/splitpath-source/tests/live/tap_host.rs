//! One of several processes of a tap, on a simulated host.

use crate::fixture::LiveFixture;
use crate::simulated_host::ManualClockHost;
use splitpath_netflow::Exporter;
use splitpath_record::Source;
use splitpath_source::live::{SpoolSource, SpoolWriter};
use std::time::Duration;
use tokio::time::advance;

pub fn create_sender(exporter_index: usize, port: u16) -> Exporter {
    Exporter::Udp(([192, 0, 2, exporter_index as u8], port).into())
}

/// Saves all synced input. Each read has far fewer records than a batch, but ends where the tap restarted.
pub fn save_synced_input(fixture: &mut LiveFixture, source: &mut SpoolSource) {
    while fixture.save_read(source, 1 << 20).is_at_restart {}
    source.release_saved(&fixture.position).unwrap();
}

pub struct TapHost {
    pub host: ManualClockHost,
    pub source: SpoolSource,
    pub writer: SpoolWriter,
}

impl TapHost {
    pub fn start(host: &ManualClockHost, fixture: &LiveFixture) -> Self {
        let (source, writer) = host.open_spool(&fixture.options);
        Self {
            host: host.clone(),
            source,
            writer,
        }
    }

    pub fn receive_messages(&mut self, exporter_index: usize, messages: &[Vec<u8>]) {
        for message in messages {
            self.writer.append_message(create_sender(exporter_index, 9000), message);
        }
        assert!(self.host.sync_input(&mut self.writer));
    }

    pub fn take_over(&mut self, fixture: &LiveFixture) {
        self.source = fixture.resume_source(self.source.clone());
    }

    pub async fn save_after(&mut self, fixture: &mut LiveFixture, delay_seconds: u64) {
        advance(Duration::from_secs(delay_seconds)).await;
        assert!(self.host.sync_input(&mut self.writer));
        save_synced_input(fixture, &mut self.source);
    }
}
