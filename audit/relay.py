"""Delivers an exporter's IPFIX stream to taps, as datagrams or as files.

A network of virtual machines drops datagrams, which would make every hour inexact. So each copy crosses it over TCP,
and becomes UDP on the tap's host. As with UDP, a host that is down or cut off misses the messages of that time.
"""

import logging
import queue
import socket
import struct
import threading
import time
from collections.abc import Iterator
from contextlib import suppress
from itertools import count
from pathlib import Path

# The time since the run's start at which the exporter sent the chunk, and its length.
CHUNK_HEADER = struct.Struct("!dI")
MAX_CHUNK_AGE_S = 3
MAX_QUEUED_CHUNK_COUNT = 10_000
RECONNECT_DELAY_S = 0.1
READ_PERIOD_S = 0.01
ROTATION_PERIOD_S = 3
# Every file with a multiple of this index is delivered twice.
REPEATED_FILE_PERIOD = 10
SENT_FILE_RETENTION_S = 90


def split_messages(content: bytes) -> Iterator[memoryview]:
    """Yields the complete messages at the start of `content`."""
    view = memoryview(content)
    while len(view) >= 4 and (length := view[2] << 8 | view[3]) <= len(view):
        yield view[:length]
        view = view[length:]


def receive_chunks(port: int) -> Iterator[bytes]:
    """Yields whole messages from one local exporter, until it disconnects."""
    with socket.create_server(("127.0.0.1", port)) as server, server.accept()[0] as connection:
        pending = b""
        while content := connection.recv(1 << 22):
            pending += content
            length = sum(map(len, split_messages(pending)))
            yield pending[:length]
            pending = pending[length:]
            time.sleep(READ_PERIOD_S)


def send_copy(chunks: queue.Queue[tuple[float, bytes]], address: tuple[str, int], origin_s: float) -> None:
    while True:
        with suppress(OSError), socket.create_connection(address, MAX_CHUNK_AGE_S) as connection:
            connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_USER_TIMEOUT, MAX_CHUNK_AGE_S * 1000)
            logging.info("connected to %s at %.1f s", address, time.monotonic() - origin_s)
            while True:
                sent_s, chunk = chunks.get()
                if time.monotonic() - origin_s - sent_s < MAX_CHUNK_AGE_S:
                    connection.sendall(CHUNK_HEADER.pack(sent_s, len(chunk)) + chunk)
        while not chunks.empty():
            chunks.get()
        time.sleep(RECONNECT_DELAY_S)


def replicate_stream(port: int, addresses: list[tuple[str, int]], origin_s: float) -> None:
    """Copies the stream to `deliver_datagrams` at each address. `origin_s` is the monotonic time of the run's start."""
    queues = [queue.Queue[tuple[float, bytes]](MAX_QUEUED_CHUNK_COUNT) for _ in addresses]
    for chunks, address in zip(queues, addresses, strict=True):
        threading.Thread(target=send_copy, args=[chunks, address, origin_s], daemon=True).start()
    for chunk in receive_chunks(port):
        for chunks in queues:
            with suppress(queue.Full):
                chunks.put_nowait((time.monotonic() - origin_s, chunk))
    time.sleep(MAX_CHUNK_AGE_S)


def deliver_connection(connection: socket.socket, port: int, sender: socket.socket, origin_s: float) -> None:
    with connection, connection.makefile("rb") as stream, suppress(OSError):
        while len(header := stream.read(CHUNK_HEADER.size)) == CHUNK_HEADER.size:
            sent_s, length = CHUNK_HEADER.unpack(header)
            chunk = stream.read(length)
            if time.monotonic() - origin_s - sent_s > MAX_CHUNK_AGE_S:
                logging.info("port %d: discarded the chunk of %.2f s", port, sent_s)
                continue
            for message in split_messages(chunk):
                sender.sendto(message, ("127.0.0.1", port))


def deliver_datagrams(port: int, origin_s: float) -> None:
    """Sends what arrives on the TCP `port` to the local UDP port of that number."""
    with socket.create_server(("", port)) as server, socket.socket(type=socket.SOCK_DGRAM) as sender:
        while True:
            threading.Thread(target=deliver_connection, args=[server.accept()[0], port, sender, origin_s]).start()


def rotate_files(port: int, directory: Path) -> None:
    """Writes the stream into a watched `directory`."""
    chunks = receive_chunks(port)
    temporary_path = directory / ".current"
    for index in count():
        content = bytearray()
        deadline_s = time.monotonic() + ROTATION_PERIOD_S
        for chunk in chunks:
            content += chunk
            if content and time.monotonic() > deadline_s:
                break
        if not content:
            return
        for name in [f"{index:04}", f"{index:04}-copy"][: 1 + (index % REPEATED_FILE_PERIOD == 0)]:
            temporary_path.write_bytes(content)
            temporary_path.rename(directory / f"{name}.ipfix")
        for path in directory.glob("sent/*"):
            with suppress(FileNotFoundError):
                if path.stat().st_mtime < time.time() - SENT_FILE_RETENTION_S:
                    path.unlink()
