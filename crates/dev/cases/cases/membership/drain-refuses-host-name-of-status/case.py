import json
import subprocess
import sys

from namespace_cluster import Cluster
from verdict import exit_with_bug, is_control, require_precondition

build_directory, work_directory = sys.argv[1:]
options = ["--ranks", 2, "--parity", 1, "--spares", 1, "--failure-timeout", "5s"]
command = [f"{work_directory}/model", 0]
cluster = Cluster(build_directory, f"{work_directory}/job", 4, options, command, gate_steps=[30])
cluster.start_agents()
require_precondition(
    cluster.wait_until(lambda: cluster.read_events("epoch_saved") and cluster.get_hosts("spare"), 60),
    "no epoch_saved event, or no spare",
)
host = cluster.get_hosts("worker")[0]
host_name, hosts_path = f"host{host}", cluster.directory / "hosts"
address = cluster.get_address(host) if is_control else "127.0.1.1"
hosts_path.write_text(f"127.0.0.1 localhost\n{address} {host_name}\n")
cluster.run_on_host(host, f"mount --bind {hosts_path} /etc/hosts")


def run_command(*arguments):
    location = ["--seeds", cluster.seeds, "--secret-file", cluster.secret_path]
    words = [*cluster.get_host_prefix(host), cluster.respare, *arguments, *location]
    return subprocess.run(words, capture_output=True, text=True, timeout=60, check=False)


nodes = json.loads(run_command("status", "--json").stdout)["nodes"]
require_precondition(host_name in [node["host"] for node in nodes], f"status lacks {host_name}")
result = run_command("drain", host_name)
print(f"expected status 0, got {result.returncode}: {result.stdout}{result.stderr}", end="")
if result.returncode:
    require_precondition("the job has no node" in result.stderr, "drain has another error")
    exit_with_bug("DRAIN DOES NOT FIND THE HOST NAME OF STATUS")
