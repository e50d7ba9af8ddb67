//! Writes pcap files for real probes to read.

/// TCP connections from clients in 100.64.0.0/24 to port 443 of one server.
pub struct TestCapture {
    pub content: Vec<u8>,
    /// The IP bytes that the clients and the server have sent.
    pub byte_counts: [u64; 2],
}

impl TestCapture {
    pub fn new() -> Self {
        Self {
            content: [0xa1b2_c3d4, 0x0004_0002, 0, 0, 65_535, 1]
                .map(u32::to_le_bytes)
                .concat(),
            byte_counts: [0; 2],
        }
    }

    /// Adds the headers of a packet of `length` IP bytes. `half` is 0 if the client sends it, and 1 if the server does.
    pub fn add_packet(&mut self, time_ms: u64, connection_index: u16, half: usize, tcp_flags: u8, length: u16) {
        let addresses = [[100, 64, 0, connection_index as u8], [198, 18, 0, 1]];
        let ports = [40_000 + connection_index, 443].map(u16::to_be_bytes);
        let ip_header = [
            &[0x45, 0][..],
            &length.to_be_bytes(),
            &[0, 0, 0, 0, 64, 6, 0, 0],
            &addresses[half],
            &addresses[1 - half],
        ];
        let tcp_header = [&ports[half][..], &ports[1 - half], &[0; 8], &[0x50, tcp_flags], &[0; 6]];
        let frame = [&[0; 12][..], &[8, 0], &ip_header.concat(), &tcp_header.concat()].concat();
        let header = [
            time_ms / 1000,
            time_ms % 1000 * 1000,
            frame.len() as u64,
            14 + u64::from(length),
        ];
        self.content.extend(
            header
                .into_iter()
                .flat_map(|word| (word as u32).to_le_bytes())
                .chain(frame),
        );
        self.byte_counts[half] += u64::from(length);
    }
}
