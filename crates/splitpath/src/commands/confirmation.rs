//! Prints the command with which an operator confirms what a recovery cannot find out.

/// Returns the end of a refusal. Its last line is `splitpath` with `arguments`.
///
/// With `needs_time`, it has a placeholder for the current time, since this host's clock must not confirm itself.
pub(super) fn format_confirmed_command(arguments: &[String], needs_time: bool) -> String {
    let words = arguments.iter().map(String::as_str);
    let command = shlex::try_join(words).expect("an argument of this process has no NUL byte");
    match needs_time {
        true => format!(
            "Read the time in UTC from another clock than this host's. To proceed, fill it in and run:\n    \
             splitpath {command} --current-time YYYY-MM-DDTHH:MMZ"
        ),
        false => format!("To proceed, run:\n    splitpath {command}"),
    }
}
