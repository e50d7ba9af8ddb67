//! Files, sent by a command or through a watched directory.

mod command;
mod deliveries;
mod fixture;
mod marks;
mod repeats;
