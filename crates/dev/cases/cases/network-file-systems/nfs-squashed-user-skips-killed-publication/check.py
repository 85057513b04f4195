import json
import os
import pathlib
import signal
import subprocess
import sys

import nfs_site
from hold_lease import hold_lease

OPTIONS = "--ranks 1 --parity 1 --spares 0 --failure-timeout 20s --checkpoint-interval 1s"
EVENT_PATH = pathlib.Path("/run/jobs/events")
FIRST_SEGMENT = "echo 2 >> history; echo line >> blocker; echo 2 > restart"
NEXT_SEGMENT = "next=$(($(cat restart) + 1)); echo $next >> history; echo $next > restart"

(host,) = nfs_site.create_hosts(1)
directory = nfs_site.create_launch_directory("launch")
EVENT_PATH.parent.chmod(0o777)
for name in ("history", "restart", "blocker"):
    (directory / name).write_text("1\n")
    os.chown(directory / name, nfs_site.USER_ID, nfs_site.USER_ID)
launch_directory = nfs_site.MOUNT_DIRECTORY / directory.name
prefix = [*host.get_root_prefix(), "env", "--chdir", launch_directory, "HOME=/tmp"]
if nfs_site.IS_CONTROL:
    prefix = host.get_user_prefix(launch_directory)
command = [*prefix, "/run/binaries/respare", "run", *OPTIONS.split()]
command += ["--events", EVENT_PATH, "--", "./model"]


def read_state():
    return " / ".join(
        " ".join((directory / name).read_text().split()) for name in ("history", "restart")
    )


def has_exited(pid):
    try:
        return pathlib.Path(f"/proc/{pid}/stat").read_text().rsplit(")", 1)[1].split()[0] == "Z"
    except OSError:
        return True


# The lease stays until the job is dead, however long that takes.
pathlib.Path("/proc/sys/fs/lease-break-time").write_text("600")
with hold_lease(directory / "blocker") as wait_for_writer:
    launcher = subprocess.Popen([*command, FIRST_SEGMENT, "exit 1"], stdin=subprocess.DEVNULL)
    assert wait_for_writer() or wait_for_writer(), "no publication has opened the file `blocker`"
    events = map(json.loads, EVENT_PATH.read_text().split("\n")[:-1])
    agent_pids = [event["pid"] for event in events if event["event"] == "node_started"]
    for number in (signal.SIGSTOP, signal.SIGKILL):
        for pid in [*(-pid for pid in agent_pids), launcher.pid]:
            os.kill(pid, number)
    launcher.wait()
    assert nfs_site.wait_until(lambda: all(map(has_exited, agent_pids)), 60), "an agent is alive"
assert read_state() == "1 2 / 1", f"the epoch is not partly published: {read_state()}"

subprocess.run([*command, NEXT_SEGMENT], stdin=subprocess.DEVNULL, check=True)
print(f"history / restart: expected 1 2 3 / 3; got {read_state()}")
if read_state() != "1 2 3 / 3":
    print("WRONG: the squashed user's next job has skipped the saved epoch")
    sys.exit(1)
