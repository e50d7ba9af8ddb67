//! Writes the first tap's IPFIX messages to standard output, as input for `measure_decoding`.

use clap::Parser;
use splitpath_generator::{LatenessModel, Trace, TraceExporter, TraceSettings};
use std::io::{BufWriter, Write};

#[derive(Parser)]
struct Arguments {
    #[command(flatten)]
    settings: TraceSettings,
}

fn main() -> anyhow::Result<()> {
    let trace = Trace::new(Arguments::parse().settings)?;
    let mut exporter = TraceExporter::new(trace.into(), 0, 10, LatenessModel::default());
    let mut output = BufWriter::with_capacity(1 << 20, std::io::stdout());
    while let Some(messages) = exporter.export_tick() {
        output.write_all(&messages.concat())?;
    }
    Ok(output.flush()?)
}
