import os
import sys

from namespace_cluster import AGENT_PORT, Cluster
from verdict import compare_values, exit_with_result, is_control, require_precondition

build_directory, work_directory = sys.argv[1:]
options = ["--ranks", 2, "--parity", 1, "--spares", 1, "--checkpoint-interval", "1h"]
cluster = Cluster(build_directory, f"{work_directory}/job", 9, options, [f"{work_directory}/model"], seed_count=1)
for host in cluster.holders:
    cluster.run_on_host(host, f"mount -t tmpfs tmpfs {cluster.launch_directory}")


def wait_for(description, predicate):
    require_precondition(cluster.wait_until(predicate, 60), f"timeout of {description}")


def kill_member(host):
    count = len(cluster.read_events("redundancy_restored"))
    cluster.kill_hosts([host])
    wait_for("the repair", lambda: len(cluster.read_events("redundancy_restored")) > count)


def replace_member(host, new_host):
    cluster.start_agent(new_host, ["--seeds", f"{cluster.get_address(cluster.get_leader_host())}:{AGENT_PORT}"])
    wait_for("the new spare", lambda: new_host in cluster.get_hosts("spare"))
    kill_member(host)
    live_hosts.remove(host)
    live_hosts.add(new_host)


def count_jobs():
    return len({event["job"] for event in cluster.read_events("job_identified")})


for host in range(4):
    cluster.start_agent(host)
wait_for("the start", lambda: cluster.read_events("epoch_saved") and cluster.get_hosts("spare"))
[known_spare], live_hosts = cluster.get_hosts("spare"), {1, 2, 3}
kill_member(0)
replaced_hosts = sorted(live_hosts - {known_spare}) + [known_spare] * bool(os.environ.get("REPLACES_ALL_MEMBERS"))
for host, new_host in zip(replaced_hosts, [4, 5, 6]):
    replace_member(host, new_host)
for host in [] if is_control else cluster.holders:
    cluster.add_input_rule(host, cluster.holders.keys() - live_hosts if host in live_hosts else live_hosts)
cluster.options = ["--ranks", "2", "--parity", "1", "--spares", "0", "--unrecoverable-timeout", "3s"]
seed, *_ = [cluster.start_agent(host) for host in (0, 7, 8)]
wait_for("the seed", lambda: seed.poll() is not None or count_jobs() > 1)
compare_values("job count and the seed's status", (1, 2), (count_jobs(), seed.poll()))
exit_with_result()
