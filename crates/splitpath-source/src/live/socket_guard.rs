//! A second process that holds a busy tap's UDP socket, and spools what is queued there if the tap crashes.
//!
//! Without one, a crash loses the datagrams since the last drain, so the receiver must wake up every 20 ms
//! (journal/design/intake-cost.md).

use super::intake::{Intake, append_staged_messages, get_staging_path};
use super::receiver::is_exporter_allowed;
use super::spool_directory::SpoolDirectory;
use anyhow::{Context, Result, ensure};
use ipnet::IpNet;
use rustix::net::sockopt::socket_recv_buffer_size;
use rustix::net::{
    RecvAncillaryBuffer, RecvAncillaryMessage, RecvFlags, SendAncillaryBuffer, SendAncillaryMessage, SendFlags,
    recvmsg, sendmsg,
};
use splitpath_netflow::Exporter;
use std::ffi::OsString;
use std::fs::{File, TryLockError};
use std::io::{ErrorKind, IoSlice, IoSliceMut, Read, Write};
use std::mem::MaybeUninit;
use std::net::UdpSocket;
use std::os::fd::{AsFd, OwnedFd};
use std::os::unix::net::UnixStream;
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::{Child, Command, Stdio};
use std::time::{Duration, Instant};

/// How long a starting tap waits for the guard of its crashed predecessor.
const EXIT_TIMEOUT: Duration = Duration::from_secs(10);
const EXIT_POLL_INTERVAL: Duration = Duration::from_millis(5);
/// The socket and the staging file.
const DESCRIPTOR_COUNT: usize = 2;

/// The tap's side. Dropping it ends the guard, which then spools nothing.
pub(super) struct SocketGuard {
    process: Child,
    /// The guard reads its end until the kernel closes this one.
    connection: UnixStream,
}

impl SocketGuard {
    /// Runs this program with `arguments`, which must make it call [`run_socket_guard`]. A spool has at most one guard.
    pub fn start_process(
        arguments: &[OsString],
        intake: &Intake,
        socket: &UdpSocket,
        allowed_exporters: &[IpNet],
    ) -> Result<Self> {
        ensure!(
            !rustix::process::getpid().is_init(),
            "a container ends all its processes with the first"
        );
        let staging_file = (File::options().read(true).write(true)).open(get_staging_path(&intake.directory))?;
        // The guard keeps this lock until it exits.
        staging_file.try_lock().context("another socket has the guard")?;
        let (connection, guard_connection) = UnixStream::pair()?;
        // An upgrade may have replaced the file at the program's path.
        let process = Command::new("/proc/self/exe")
            .arg0(std::env::args_os().next().unwrap_or_default())
            .args(arguments)
            .stdin(OwnedFd::from(guard_connection))
            .stdout(Stdio::null())
            .process_group(0)
            .spawn()?;
        let mut guard = Self { process, connection };
        let descriptors: [_; DESCRIPTOR_COUNT] = [socket.as_fd(), staging_file.as_fd()];
        let mut space = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(DESCRIPTOR_COUNT))];
        let mut control = SendAncillaryBuffer::new(&mut space);
        control.push(SendAncillaryMessage::ScmRights(&descriptors));
        let run_id = intake.run_id.to_le_bytes();
        sendmsg(
            &guard.connection,
            &[IoSlice::new(&run_id)],
            &mut control,
            SendFlags::NOSIGNAL,
        )?;
        let lines = String::from_iter(allowed_exporters.iter().map(|prefix| format!("{prefix}\n")));
        guard.connection.write_all(lines.as_bytes())?;
        Ok(guard)
    }

    pub fn is_running(&mut self) -> bool {
        matches!(self.process.try_wait(), Ok(None))
    }
}

impl Drop for SocketGuard {
    fn drop(&mut self) {
        _ = self.process.kill().and_then(|()| self.process.wait());
    }
}

/// The work of the guard process. Returns after the tap that has started it has ended.
pub fn run_socket_guard() -> Result<()> {
    // A service manager sends this to the remaining processes of a service that has crashed.
    // SAFETY: no handler is installed.
    unsafe { libc::signal(libc::SIGTERM, libc::SIG_IGN) };
    let mut run_id = [0; size_of::<u64>()];
    let mut space = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(DESCRIPTOR_COUNT))];
    let mut control = RecvAncillaryBuffer::new(&mut space);
    let mut connection = std::io::stdin();
    recvmsg(
        &connection,
        &mut [IoSliceMut::new(&mut run_id)],
        &mut control,
        RecvFlags::WAITALL,
    )
    .context("only a tap can start this command")?;
    let Some(RecvAncillaryMessage::ScmRights(mut descriptors)) = control.drain().next() else {
        return Ok(());
    };
    let (socket, staging_file) = (descriptors.next().zip(descriptors.next())).context("a descriptor is missing")?;
    // The socket is closed before the file, whose lock tells the next tap that its address is in use.
    let (staging_file, socket) = (File::from(staging_file), UdpSocket::from(socket));
    let mut lines = String::new();
    connection.read_to_string(&mut lines)?;
    let allowed_exporters = lines.lines().map(str::parse).collect::<Result<Vec<IpNet>, _>>()?;
    let messages = drain_socket(&socket, &allowed_exporters)?;
    append_staged_messages(&staging_file, u64::from_le_bytes(run_id), &messages)
        .context("cannot spool the datagrams of the crashed tap")
}

/// Returns the queued datagrams of the non-blocking `socket`. It ends however fast further ones arrive.
fn drain_socket(socket: &UdpSocket, allowed_exporters: &[IpNet]) -> Result<Vec<(Exporter, Vec<u8>)>> {
    /// The kernel counts more than this for a datagram besides its payload.
    const MIN_OVERHEAD_BYTES: usize = 256;
    let mut remaining_bytes = socket_recv_buffer_size(socket)?;
    let (mut buffer, mut messages) = (vec![0; u16::MAX.into()], Vec::new());
    while remaining_bytes > 0 {
        let (length, sender) = match socket.recv_from(&mut buffer) {
            Err(error) if error.kind() == ErrorKind::WouldBlock => break,
            result => result?,
        };
        remaining_bytes = remaining_bytes.saturating_sub(length + MIN_OVERHEAD_BYTES);
        if is_exporter_allowed(allowed_exporters, sender.ip().to_canonical()) {
            messages.push((Exporter::Udp(sender), buffer[..length].to_vec()));
        }
    }
    Ok(messages)
}

/// If the last tap of `spool_directory` has crashed, waits until its guard has spooled the rest and closed the socket.
pub fn wait_for_socket_guard(spool_directory: &Path) {
    let is_locked = |path: &Path| {
        File::open(path).is_ok_and(|file| matches!(file.try_lock_shared(), Err(TryLockError::WouldBlock)))
    };
    let staging_path = get_staging_path(&SpoolDirectory::open_for_reading(spool_directory));
    let deadline = Instant::now() + EXIT_TIMEOUT;
    while is_locked(&staging_path) && !is_locked(spool_directory) && Instant::now() < deadline {
        std::thread::sleep(EXIT_POLL_INTERVAL);
    }
}
