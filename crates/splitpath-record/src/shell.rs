//! Puts names into the commands that messages print.

/// Quotes `text` for a POSIX shell, where it needs that.
pub fn quote_argument(text: &str) -> String {
    shlex::try_quote(text).map_or_else(|_| format!("{text:?}"), Into::into)
}
