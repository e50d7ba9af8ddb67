//! Prefixes each log line with the simulated time and process.

use std::cell::RefCell;
use std::fmt;
use std::rc::Rc;
use tracing_subscriber::EnvFilter;
use tracing_subscriber::fmt::format::Writer;

thread_local! {
    static LOG_CONTEXT: RefCell<(u64, Option<Rc<str>>)> = RefCell::default();
}

/// `process_name` is `None` while the simulator itself runs.
pub(crate) fn set_log_context(now_ms: u64, process_name: Option<Rc<str>>) {
    LOG_CONTEXT.set((now_ms, process_name));
}

fn write_context(writer: &mut Writer) -> fmt::Result {
    LOG_CONTEXT.with_borrow(|(now_ms, name)| write!(writer, "{now_ms:7} {:9}", name.as_deref().unwrap_or("simulator")))
}

/// Prints the log lines that match `filter`, in the syntax of `RUST_LOG`, on standard output.
pub fn install_logger(filter: &str) -> anyhow::Result<()> {
    let timer: fn(&mut Writer) -> fmt::Result = write_context;
    tracing_subscriber::fmt()
        .with_env_filter(EnvFilter::try_new(filter)?)
        .with_timer(timer)
        .with_ansi(false)
        .init();
    Ok(())
}
