//! Prints the command with which an operator confirms what a recovery cannot find out.

use splitpath_record::time::format_time;

/// Returns the end of a refusal. Its last line is `splitpath` with `arguments`, and with `clock_ms` as the current time.
pub(super) fn format_confirmed_command(arguments: &[String], clock_ms: Option<u64>) -> String {
    let words = arguments.iter().map(String::as_str);
    let command = shlex::try_join(words).expect("an argument of this process has no NUL byte");
    match clock_ms.map(|clock_ms| format_time(clock_ms - clock_ms % 1000)) {
        Some(time) => format!(
            "Compare the time below with another clock than this host's. To proceed, run:\n    \
             splitpath {command} --current-time {time}"
        ),
        None => format!("To proceed, run:\n    splitpath {command}"),
    }
}
