"""I/O patterns in Python. Each is a generator that runs on one rank, and yields where a cut can fall."""

import asyncio
import bz2
import csv
import gzip
import logging
import logging.handlers
import lzma
import mmap
import multiprocessing
import os
import pathlib
import queue
import random
import shutil
import subprocess
import sys
import tempfile
import threading
import time
import zipfile
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from typing import IO

import numpy
from mpi4py import MPI

STEPS = range(48)
Pattern = Callable[[str], Iterator[object]]


def read_stdin(_name: str) -> Iterator[object]:
    for _ in STEPS:
        yield [sys.stdin.readline() for _ in range(16)]


def read_input(_name: str) -> Iterator[object]:
    with open("input") as file:
        for _ in STEPS:
            yield [next(file) for _ in range(16)]


def write_text(name: str) -> Iterator[object]:
    with open(name, "x") as file:
        for step in STEPS:
            yield csv.writer(file).writerow([step, "a,b"])


def write_compressed(name: str) -> Iterator[object]:
    with (
        gzip.GzipFile(f"{name}.gz", "w", mtime=0) as first,
        bz2.open(f"{name}.bz2", "w") as second,
        lzma.open(f"{name}.xz", "w", preset=0) as third,
    ):
        for step in STEPS:
            yield [file.write(b"%d\n" % step) for file in (first, second, third)]


def write_archive(name: str) -> Iterator[object]:
    with zipfile.ZipFile(name, "w") as archive:
        for step in STEPS:
            archive.writestr(zipfile.ZipInfo(str(step)), "x" * step)
            yield None


def rotate_logs(name: str) -> Iterator[object]:
    logger = logging.getLogger(name)
    logger.addHandler(logging.handlers.RotatingFileHandler(name, maxBytes=40, backupCount=3))
    for step in STEPS:
        logger.warning("step %d", step)
        yield None


def use_paths(name: str) -> Iterator[object]:
    directory = pathlib.Path(name)
    for step in STEPS:
        (directory / str(step)).mkdir(parents=True)
        (directory / str(step) / "data").write_text(str(step))
        shutil.copy(directory / str(step) / "data", directory / "latest")
        if step > 1:
            shutil.rmtree(directory / str(step - 2))
        yield sorted(os.listdir(directory))


def use_temporary_files(_name: str) -> Iterator[object]:
    parent = os.environ["SCRATCH_DIRECTORY"]
    with (
        tempfile.TemporaryFile() as unnamed,
        tempfile.NamedTemporaryFile(dir=parent) as named,
        tempfile.TemporaryDirectory(dir=parent) as directory,
    ):
        closed = pathlib.Path(directory, "state")
        closed.touch()
        for step in STEPS:
            closed.write_text(f"{closed.read_text()} {step}")
            yield [closed.read_text(), append_and_read(unnamed), append_and_read(named)]


def append_and_read(file: IO[bytes]) -> bytes:
    file.write(b"%d" % file.tell())
    file.seek(0)
    return file.read()


def map_files(name: str) -> Iterator[object]:
    array = numpy.memmap(name, dtype="f8", mode="w+", shape=(len(STEPS),))
    with tempfile.TemporaryFile() as file:
        file.truncate(len(STEPS))
        with mmap.mmap(file.fileno(), 0) as scratch:
            for step in STEPS:
                array[step] = scratch[step] = step + 1
                yield [array.sum(), scratch[:]]


def multiply_matrices(name: str) -> Iterator[object]:
    """The products run on the threads of the BLAS library."""
    generator = numpy.random.default_rng(1)
    random.seed(1)
    with open(name, "wb") as file:
        for _ in STEPS:
            matrix = generator.integers(100, size=(200, 200)).astype("f8")
            numpy.save(file, (matrix @ matrix)[0])
            yield random.random()


def start_children(name: str) -> Iterator[object]:
    for step in STEPS:
        if step % 4 == 0:
            command = f"echo $STEP >> {name}; cat {name}"
            yield subprocess.check_output(command, shell=True, env={**os.environ, "STEP": str(step)})
        else:
            yield None


def write_on_thread(name: str) -> Iterator[object]:
    lines: queue.Queue[str] = queue.Queue()

    def write_lines() -> None:
        with open(name, "w") as file:
            while line := lines.get(timeout=5000):
                file.write(line)

    thread = threading.Thread(target=write_lines)
    thread.start()
    for step in STEPS:
        lines.put(f"{step}\n")
        yield None
    lines.put("")
    thread.join()


def run_event_loop(_name: str) -> Iterator[object]:
    """An event loop has an epoll set and a socket pair."""
    loop = asyncio.new_event_loop()
    with ThreadPoolExecutor(2) as pool:
        for step in STEPS:
            yield loop.run_until_complete(loop.run_in_executor(pool, pow, step, 2))
    loop.close()


def hold_process_lock(_name: str) -> Iterator[object]:
    """A lock is a mapped semaphore whose file has neither a name nor a descriptor."""
    context = multiprocessing.get_context("fork")
    lock, counter = context.Lock(), context.Value("i", 0)
    for _ in STEPS:
        is_acquired = lock.acquire(block=False)
        if not is_acquired:
            lock.release()
        with counter.get_lock():
            counter.value += 1
        yield is_acquired, counter.value


def scan_directory(_name: str) -> Iterator[object]:
    names = []
    with os.scandir("/usr/bin") as entries:
        for _ in STEPS:
            names.append(next(entries).name)
            yield len(set(names))
        assert sorted(names + [entry.name for entry in entries]) == sorted(os.listdir("/usr/bin"))


def delay_rank(step: int) -> None:
    for _ in range(1 + step**3 // 100):
        if os.path.exists(os.environ["THROTTLE_FILE"]):
            time.sleep(0.002)


def main() -> None:
    print("program started", file=sys.stderr)
    world = MPI.COMM_WORLD
    # The first pattern runs on rank 0, which has stdin.
    patterns: list[Pattern] = [
        read_stdin,
        read_input,
        write_text,
        write_compressed,
        write_archive,
        rotate_logs,
        use_paths,
        use_temporary_files,
        map_files,
        multiply_matrices,
        start_children,
        write_on_thread,
        run_event_loop,
        hold_process_lock,
        scan_directory,
    ]
    generators = {run.__name__: run(run.__name__) for run in patterns[world.rank :: world.size]}
    with open(f"results-{world.rank}", "w") as results:
        for step in range(len(STEPS) + 1):
            for name, generator in generators.items():
                print(name, step, next(generator, "finished"), file=results)
            sys.stdout.write(f"rank {world.rank} step {step}\n")
            delay_rank(step)
            world.Barrier()


main()
