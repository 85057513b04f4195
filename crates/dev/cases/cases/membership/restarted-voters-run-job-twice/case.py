"""The hosts share no file system. The only seed and the other two first voters die in turn, and restart in a partition."""
import signal
import sys

from namespace_cluster import Cluster

build_directory, work_directory = sys.argv[1:]
options = ["--ranks", 2, "--parity", 1, "--spares", 3, "--checkpoint-interval", "1h"]
cluster = Cluster(build_directory, f"{work_directory}/job", 8, options, [f"{work_directory}/model"], seed_count=1)
for host in cluster.holders:
    cluster.run_on_host(host, f"mount -t tmpfs tmpfs {cluster.launch_directory}")
for host in range(6):
    cluster.start_agent(host)
assert cluster.wait_until(lambda: cluster.read_events("epoch_saved") and len(cluster.get_hosts("spare")) == 3, 60), "no start"
spare_hosts = cluster.get_hosts("spare")
for index, host in enumerate(sorted(set(range(6)) - set(spare_hosts))):
    cluster.signal_host(host, signal.SIGKILL)
    assert cluster.wait_until(lambda count=index: len(cluster.read_events("redundancy_restored")) > count, 60), "no repair"
for host in cluster.holders:
    cluster.add_input_rule(host, cluster.holders.keys() - spare_hosts if host in spare_hosts else spare_hosts)
cluster.options = ["--ranks", "2", "--parity", "1", "--spares", "0", "--unrecoverable-timeout", "3s"]
seed, *_ = [cluster.start_agent(host) for host in (0, 6, 7)]


def count_jobs():
    return len({event["job"] for event in cluster.read_events("job_identified")})


cluster.wait_until(lambda: seed.poll() is not None or count_jobs() > 1, 60)
expected, actual = (1, 2), (count_jobs(), seed.poll())
print(f"job count and the seed's status: {expected=}; {actual=}")
sys.exit(actual != expected)
