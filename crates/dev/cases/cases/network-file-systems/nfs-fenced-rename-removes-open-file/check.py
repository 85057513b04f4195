"""Runs one job for each of the variants in sys.argv[1].

pause: the agent is stopped before its call, and another user reads the file.
partition: the host is cut off as it sends its next RENAME request (NFS 3), and the job's user reads the file.
foreign: likewise, but another user reads the file.
closed: likewise, and that user closes it while the host is cut off.
retention: likewise, but the rank reads the file, which it may not link.
"""

import os
import pathlib
import signal
import subprocess
import sys

import nfs_site

RENAME_PROCEDURE = 14
OPTIONS = "--ranks 1 --parity 1 --spares 1 --failure-timeout 4s --checkpoint-interval 1s"


def wait_for_stopped_host(job):
    def list_stopped_hosts():
        flags = os.WSTOPPED | os.WNOHANG | os.WNOWAIT
        return [host for host in hosts if os.waitid(os.P_PID, job.agents[host.address].pid, flags)]

    assert nfs_site.wait_until(list_stopped_hosts, 90), "no agent has renamed the published file"
    return list_stopped_hosts()[0]


def start_reader(host, variant):
    prefix = host.get_root_prefix() if variant in ("pause", "foreign", "closed") else host.get_user_prefix("/")
    script = f"exec 3< {nfs_site.MOUNT_DIRECTORY}/{variant}/pointer; echo; read line"
    reader = subprocess.Popen([*prefix, "sh", "-c", script], stdin=subprocess.PIPE, stdout=subprocess.PIPE)
    assert reader.stdout.readline(), "the reader cannot open the file"
    return reader


def read_pointer(directory):
    try:
        return (directory / "pointer").read_text()
    except FileNotFoundError:
        return None


def run_job(variant):
    """Returns the agents' exit statuses and the content of the published file."""
    directory = nfs_site.create_launch_directory(variant)
    control_directory = pathlib.Path("/run", variant)
    nfs_site.run_script(f"install -d -o {nfs_site.USER_ID} {control_directory}")
    (directory / "pointer").write_text("first")
    os.chown(directory / "pointer", nfs_site.USER_ID - (variant == "retention"), 0)
    wrapper = ["env", "LD_PRELOAD=/run/binaries/stop_at_rename.so"]
    wrapper += [f"STOP_MARKER_PATH={control_directory}/stopped", f"RETURN_MARKER_PATH={control_directory}/returned"]
    role = "holder" if variant == "retention" and not nfs_site.IS_CONTROL else "writer"
    has_readers = variant != "retention" and not nfs_site.IS_CONTROL
    readers = [start_reader(host, variant) for host in hosts if has_readers]
    job = nfs_site.SiteJob(
        hosts,
        variant,
        f"{OPTIONS} -- ./model {role} {control_directory}/release {control_directory}/exit",
        wrappers={host.address: wrapper for host in hosts},
    )
    host = wait_for_stopped_host(job)
    if variant != "pause":
        nfs_site.drop_packets_after_request(RENAME_PROCEDURE, "input", host)
        job.signal_host(host, signal.SIGCONT)
        assert nfs_site.wait_until(nfs_site.has_dropped_packets, 30), "the host has sent no RENAME request"
        host.disconnect_port()
    job.wait_for_event("recovery_completed")
    (control_directory / "release").touch()
    assert nfs_site.wait_until(lambda: read_pointer(directory) == "final", 90), "no final version"
    while variant == "closed" and readers:
        readers.pop().communicate()
    if variant != "pause":
        nfs_site.stop_dropping_packets()
        host.connect_port()
    job.signal_host(host, signal.SIGCONT)
    assert nfs_site.wait_until((control_directory / "returned").exists, 90), "the fenced call has not returned"
    (control_directory / "exit").touch()
    statuses = job.wait_for_exit(90)
    for reader in readers:
        reader.communicate()
    return set(statuses), read_pointer(directory)


hosts = nfs_site.create_hosts(4)
nfs_site.create_packet_filter()
nfs_site.run_script("echo 1 > /proc/sys/fs/protected_hardlinks")
expected, failure_count = ({0}, "final"), 0
for variant in sys.argv[1].split():
    actual = run_job(variant)
    print(f"{variant}: {'RIGHT' if actual == expected else f'WRONG: expected {expected}, got {actual}'}")
    failure_count += actual != expected
sys.exit(failure_count > 0)
