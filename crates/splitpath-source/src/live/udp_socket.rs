//! The system calls on a UDP socket that neither the standard library nor rustix has.

use rustix::net::SocketAddrAny;
use std::io;
use std::mem::zeroed;
use std::net::{SocketAddr, UdpSocket};
use std::os::fd::AsRawFd;

/// The usual datagrams of one call fit in the L1 cache.
pub(super) const MAX_DATAGRAM_COUNT: usize = 16;
/// Exceeds the largest datagram. With a power of two, the starts of all datagrams would compete for one cache set.
const STRIDE_BYTES: usize = (1 << 16) + 23 * 64;

/// The datagrams of one recvmmsg(2).
pub(super) struct DatagramBuffer {
    content: Vec<u8>,
    /// The sender and the length of each.
    datagrams: Vec<(SocketAddr, usize)>,
}

impl DatagramBuffer {
    pub fn new() -> Self {
        Self {
            content: vec![0; MAX_DATAGRAM_COUNT * STRIDE_BYTES],
            datagrams: Vec::new(),
        }
    }

    /// Replaces the content with the datagrams that wait in `socket`, and returns their number.
    pub fn receive_datagrams(&mut self, socket: &UdpSocket) -> io::Result<usize> {
        // SAFETY: these C structures have only integers and pointers, for which zero is valid.
        let mut addresses: [libc::sockaddr_in6; MAX_DATAGRAM_COUNT] = unsafe { zeroed() };
        // SAFETY: as above.
        let mut vectors: [libc::iovec; MAX_DATAGRAM_COUNT] = unsafe { zeroed() };
        // SAFETY: as above.
        let mut headers: [libc::mmsghdr; MAX_DATAGRAM_COUNT] = unsafe { zeroed() };
        let destinations = self
            .content
            .chunks_exact_mut(STRIDE_BYTES)
            .zip(&mut vectors)
            .zip(&mut addresses);
        for (header, ((content, vector), address)) in headers.iter_mut().zip(destinations) {
            vector.iov_base = content.as_mut_ptr().cast();
            vector.iov_len = content.len();
            header.msg_hdr.msg_iov = vector;
            header.msg_hdr.msg_iovlen = 1;
            header.msg_hdr.msg_namelen = size_of_val(address) as _;
            header.msg_hdr.msg_name = std::ptr::from_mut(address).cast();
        }
        self.datagrams.clear();
        // SAFETY: each header points to an address and a buffer of the stated sizes, which outlive the call.
        let result = unsafe {
            libc::recvmmsg(
                socket.as_raw_fd(),
                headers.as_mut_ptr(),
                MAX_DATAGRAM_COUNT as _,
                libc::MSG_DONTWAIT as _,
                std::ptr::null_mut(),
            )
        };
        let Ok(count) = usize::try_from(result) else {
            let error = io::Error::last_os_error();
            return if error.kind() == io::ErrorKind::WouldBlock {
                Ok(0)
            } else {
                Err(error)
            };
        };
        for header in &headers[..count] {
            // SAFETY: the kernel has written an IPv4 or IPv6 address of this length.
            let sender = unsafe { SocketAddrAny::read(header.msg_hdr.msg_name.cast(), header.msg_hdr.msg_namelen) };
            self.datagrams.push((sender.try_into()?, header.msg_len as usize));
        }
        Ok(count)
    }

    pub fn iter_datagrams(&self) -> impl Iterator<Item = (SocketAddr, &[u8])> {
        let datagrams = self.datagrams.iter().zip(self.content.chunks_exact(STRIDE_BYTES));
        datagrams.map(|(&(sender, length), content)| (sender, &content[..length]))
    }
}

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
