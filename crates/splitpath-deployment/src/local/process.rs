//! Child processes of this binary.

use anyhow::Result;
use rustix::process::{Signal, getpid, getppid, set_parent_process_death_signal};
use std::process::Stdio;
use tokio::process::Command;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Lifetime {
    /// The kernel kills the child when this process ends, even by SIGKILL.
    Attached,
    Detached,
}

/// Returns a command that runs this binary in its own process group, so that Ctrl-C reaches only the parent.
///
/// Spawn an attached child from the main thread: the parent death signal follows the spawning thread.
pub fn build_command(lifetime: Lifetime) -> Result<Command> {
    let mut command = Command::new(std::env::current_exe()?);
    command.stdin(Stdio::null()).stdout(Stdio::null()).process_group(0);
    if lifetime == Lifetime::Attached {
        let parent = getpid();
        let attach_to_parent = move || {
            set_parent_process_death_signal(Some(Signal::KILL))?;
            if getppid() == Some(parent) {
                Ok(())
            } else {
                Err(rustix::io::Errno::SRCH.into())
            }
        };
        // SAFETY: the closure only makes system calls, which are safe between fork and exec.
        unsafe { command.kill_on_drop(true).pre_exec(attach_to_parent) };
    }
    Ok(command)
}
