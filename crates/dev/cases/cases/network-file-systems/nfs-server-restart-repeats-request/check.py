"""Restarts the NFS server under a plain job and under a protected one. Both must exit with status 0."""

import os
import pathlib
import sys
from concurrent.futures import ThreadPoolExecutor

import nfs_site

RESTART_COUNT = 4
USES_MPIEXEC = sys.argv[1:] == ["mpiexec"]
# The server fails after this procedure of NFS 3: WRITE for the plain program, which sends no RENAME.
PROCEDURE = 7 if USES_MPIEXEC else 14
RELEASE_PATH = pathlib.Path(f"/run/release-{os.getpid()}")
SERVER_THREADS_PATH = pathlib.Path("/proc/fs/nfsd/threads")


def crash_server():
    """The server executes the pending requests, and loses their replies and its duplicate request cache."""
    nfs_site.drop_packets_after_request(PROCEDURE, "output")
    nfs_site.wait_until(nfs_site.has_dropped_packets, 10)
    if not nfs_site.IS_CONTROL:
        SERVER_THREADS_PATH.write_text("0\n")
        nfs_site.run_script("rpc.nfsd --grace-time 10 --lease-time 10 8")
    nfs_site.stop_dropping_packets()


def read_fields():
    return [path.read_text() for path in sorted(directory.glob("field-*"))]


def inject_faults(read_progress, has_ended):
    """Crashes the server each time that `read_progress()` has changed. Returns the crash count."""

    def wait_for_progress():
        previous = read_progress()
        return nfs_site.wait_until(lambda: has_ended() or read_progress() != previous, 90, 0.02) and not has_ended()

    crash_count = 0
    while wait_for_progress() and crash_count < RESTART_COUNT:
        crash_server()
        crash_count += 1
    RELEASE_PATH.touch()
    return crash_count


hosts = nfs_site.create_hosts(3)
nfs_site.create_packet_filter()
command = f"./model {RELEASE_PATH}"
directory = nfs_site.create_launch_directory(f"launch-{os.getpid()}")
if USES_MPIEXEC:
    future = ThreadPoolExecutor().submit(nfs_site.run_mpiexec, hosts[:2], directory.name, command, 240)
    crash_count = inject_faults(read_fields, future.done)
    statuses, stderr = [future.result().returncode], future.result().stderr
else:
    options = "--ranks 2 --parity 1 --spares 0 --failure-timeout 15s --checkpoint-interval 500ms"
    job = nfs_site.SiteJob(hosts, directory.name, f"{options} -- {command}")
    nfs_site.raise_own_priority()
    # The next RENAME after the start of an epoch is that of a seal.
    crash_count = inject_faults(lambda: job.read_events("epoch_started"), job.has_ended)
    statuses, stderr = job.wait_for_exit(60), job.read_stream("stderr")
print(f"statuses {statuses} after {crash_count} server faults, expected 0")
if set(statuses) != {0}:
    print(stderr[-1000:])
    sys.exit(1 if crash_count else 2)
