//! A socket with a read buffer that exists only while input is available.
//!
//! rustls reads 4 KiB at a time, so large transfers need a buffer. Every owner has a connection to every holder, and a
//! permanent buffer for each would stay resident, and be cold at its next use.

use bytes::{Buf, BytesMut};
use std::io::{self, IoSlice};
use std::pin::Pin;
use std::task::{Context, Poll, ready};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;
use tokio_util::io::poll_read_buf;

pub struct BufferedSocket {
    pub socket: TcpStream,
    unread: BytesMut,
    capacity_bytes: usize,
    /// The last read has filled the caller's buffer, so more input is likely. A small message needs no buffer.
    expects_input: bool,
}

impl BufferedSocket {
    pub(crate) fn new(socket: TcpStream, capacity_bytes: usize) -> Self {
        Self {
            socket,
            unread: BytesMut::new(),
            capacity_bytes,
            expects_input: false,
        }
    }

    fn poll_input(&mut self, context: &mut Context<'_>, output: &mut ReadBuf<'_>) -> Poll<io::Result<()>> {
        if self.unread.is_empty() {
            if !self.expects_input {
                ready!(Pin::new(&mut self.socket).poll_read(context, output))?;
                self.expects_input = output.remaining() == 0;
                return Poll::Ready(Ok(()));
            }
            self.unread.reserve(self.capacity_bytes);
            ready!(poll_read_buf(Pin::new(&mut self.socket), context, &mut self.unread))?;
        }
        let length = self.unread.len().min(output.remaining());
        output.put_slice(&self.unread[..length]);
        self.unread.advance(length);
        Poll::Ready(Ok(()))
    }
}

impl AsyncRead for BufferedSocket {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        output: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let result = self.poll_input(context, output);
        if result.is_pending() {
            (self.unread, self.expects_input) = (BytesMut::new(), false);
        }
        result
    }
}

impl AsyncWrite for BufferedSocket {
    fn poll_write(mut self: Pin<&mut Self>, context: &mut Context<'_>, content: &[u8]) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.socket).poll_write(context, content)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        parts: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.socket).poll_write_vectored(context, parts)
    }

    fn is_write_vectored(&self) -> bool {
        self.socket.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_shutdown(context)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use futures::FutureExt;
    use tokio::io::{AsyncReadExt, AsyncWriteExt};
    use tokio::net::TcpListener;

    #[tokio::test]
    async fn input_stays_in_order_and_an_idle_socket_has_no_buffer() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let mut sender = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
        let mut receiver = BufferedSocket::new(listener.accept().await.unwrap().0, 1000);
        for size_bytes in [7, 70, 7000, 7] {
            let expected = Vec::from_iter((0..size_bytes).map(|index| (index % 251) as u8));
            sender.write_all(&expected).await.unwrap();
            let mut received = vec![0; size_bytes];
            for part in received.chunks_mut(7) {
                receiver.read_exact(part).await.unwrap();
            }
            assert_eq!(received, expected);
            assert!(receiver.read_u8().now_or_never().is_none());
            assert_eq!(receiver.unread.capacity(), 0);
        }
        drop(sender);
        assert_eq!(receiver.read(&mut [0]).await.unwrap(), 0);
    }
}
