"""Measures how many bytes per second all CPUs of this host copy, and send over loopback TCP."""
import multiprocessing
import os
import socket
import threading
import time
from collections.abc import Callable

BUFFER_SIZE = 256 << 20
CHUNK_SIZE = 1 << 20
DURATION_SECONDS = 2.0


def measure_calls(transfer_buffer: Callable[[], None]) -> float:
    transfer_buffer()
    start, call_count = time.monotonic(), 0
    while time.monotonic() - start < DURATION_SECONDS:
        transfer_buffer()
        call_count += 1
    return call_count * BUFFER_SIZE / (time.monotonic() - start)


def measure_copy_rate(_process_index: int) -> float:
    source, destination = b"x" * BUFFER_SIZE, memoryview(bytearray(BUFFER_SIZE))
    return measure_calls(lambda: destination.__setitem__(slice(None), source))


def measure_tcp_rate(_process_index: int) -> float:
    with socket.create_server(("127.0.0.1", 0)) as listener:
        sender = socket.create_connection(listener.getsockname())
        receiver = listener.accept()[0]

    def discard_input() -> None:
        chunk = bytearray(CHUNK_SIZE)
        while receiver.recv_into(chunk):
            pass

    threading.Thread(target=discard_input, daemon=True).start()
    source = b"x" * BUFFER_SIZE
    with sender:
        return measure_calls(lambda: sender.sendall(source))


def measure_total_rate(measure_rate: Callable[[int], float]) -> float:
    cpu_count = len(os.sched_getaffinity(0))
    with multiprocessing.Pool(cpu_count) as pool:
        return sum(pool.map(measure_rate, range(cpu_count), chunksize=1))
