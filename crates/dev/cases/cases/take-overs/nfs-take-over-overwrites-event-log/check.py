import collections
import json
import pathlib
import subprocess
import sys

from nfs_site import (
    IS_CONTROL,
    MOUNT_DIRECTORY,
    USER_ID,
    create_hosts,
    create_launch_directory,
    wait_until,
)

OPTIONS = "--ranks 1 --parity 1 --spares 1 --failure-timeout 15s --events events.jsonl"
EXPECTED_COUNTS = {
    "job_identified": 2,
    "node_started": 6,
    "role_assigned": 8,
    "job_taken_over": 1,
    "job_handed_over": 1,
    "job_finished": 1,
}
first_host, second_host = create_hosts(2)
directory = create_launch_directory("launch")
event_path = directory / "events.jsonl"


def start_command(host, option):
    """Both commands share one network namespace, since local agents listen on loopback."""
    command = (
        f"nsenter --mount=/proc/{host.pid}/ns/mnt --net=/proc/{first_host.pid}/ns/net "
        f"-S {USER_ID} -G {USER_ID} env --chdir {MOUNT_DIRECTORY / directory.name} HOME=/tmp "
        f"/run/binaries/respare run {OPTIONS} {option} -- ./model /run/release"
    )
    return subprocess.Popen(command.split(), stdin=subprocess.DEVNULL)


first_command = start_command(first_host, "")
assert wait_until(lambda: list(directory.glob(".respare/*/.respare/addresses")), 60)
second_command = start_command(first_host if IS_CONTROL else second_host, "--take-over")
assert first_command.wait(120) == 75
pathlib.Path("/run/release").touch()
assert second_command.wait(120) == 0
event_counts, invalid_lines = collections.Counter(), []
for line in event_path.read_text().splitlines():
    try:
        event_counts[json.loads(line)["event"]] += 1
    except (ValueError, KeyError, TypeError):
        invalid_lines.append(line[:100])
missing_events = collections.Counter(EXPECTED_COUNTS) - event_counts
print(f"missing events: {dict(missing_events)}; invalid lines: {invalid_lines}")
if missing_events or invalid_lines:
    sys.exit("THE COMMANDS HAVE OVERWRITTEN EVENTS")
