//! The socket option that neither the standard library nor rustix has.

use std::io;
use std::net::UdpSocket;
use std::os::fd::AsRawFd;

/// Returns the number of datagrams that the kernel has dropped from `socket`. Needs Linux 4.12.
pub(super) fn read_drop_count(socket: &UdpSocket) -> io::Result<u32> {
    let mut counters = [0u32; libc::SK_MEMINFO_DROPS as usize + 1];
    let mut length = size_of_val(&counters) as libc::socklen_t;
    let address = counters.as_mut_ptr().cast();
    // SAFETY: the kernel writes at most `length` bytes to `counters`.
    match unsafe {
        libc::getsockopt(
            socket.as_raw_fd(),
            libc::SOL_SOCKET,
            libc::SO_MEMINFO,
            address,
            &mut length,
        )
    } {
        0 => Ok(counters[libc::SK_MEMINFO_DROPS as usize]),
        _ => Err(io::Error::last_os_error()),
    }
}
