//! Prints the cost of merging and encoding a dense hour, and the size of each stored section.

use std::time::Instant;

use splitpath_report::testing::{START_MS, create_dense_hour};
use splitpath_report::{ReportVersion, Totals};

fn measure_step<T>(name: &str, step: impl FnOnce() -> T) -> T {
    let start_time = Instant::now();
    let result = step();
    println!("{name}: {:.1?}", start_time.elapsed());
    result
}

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let content = create_dense_hour(START_MS, 24, 400);
    println!("cells: {}", content.totals.iter_traffic().count());
    let encoded = measure_step("encode", || content.totals.encode());
    let mut decoded = measure_step("decode", || Totals::decode(&encoded))?;
    measure_step("merge", || decoded.merge(&content.totals));
    let version = measure_step("check and build the version", || ReportVersion::new(&content, "closed", None))?;
    for section in &version.header.sections {
        println!("{:>9} bytes: {:?}", section.length, section.kind);
    }
    Ok(())
}
