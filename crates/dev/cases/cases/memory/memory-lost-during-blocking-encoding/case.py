"""A firewall quota holds the first large encoding, while the workers' /proc/meminfo changes."""
import pathlib
import re
import sys

from namespace_cluster import Cluster

build_directory, work_directory = sys.argv[1:]
options = ["--ranks", 2, "--ranks-per-node", 1, "--parity", 1, "--spares", 0, "--checkpoint-mode", "blocking",
           "--checkpoint-interval", "300ms", "--failure-timeout", "30s"]
cluster = Cluster(build_directory, f"{work_directory}/job", 3, options, [f"{work_directory}/model", 48, 64, work_directory])
meminfo_path = pathlib.Path(work_directory, "meminfo")
meminfo_path.write_text(re.sub(r"MemAvailable: *\d+", "MemAvailable: 0", pathlib.Path("/proc/meminfo").read_text()))


def wait_until(description, predicate):
    if not cluster.wait_until(predicate, 120):
        print(f"expected {description}; got the result {cluster.get_job_result()}")
        sys.exit(1)


def list_epochs(*names):
    return sorted({(event["epoch"], event["event"]) for event in cluster.read_events(*names)})


cluster.start_agents()
wait_until("two epochs", lambda: len(list_epochs("epoch_saved")) >= 2)
workers, [parity_host] = cluster.get_hosts("worker"), cluster.get_hosts("parity")
cluster.add_input_rule(parity_host, workers, "meta length gt 1000 quota over 24 mbytes counter drop")
pathlib.Path(work_directory, "grow").touch()
wait_until("a held encoding", lambda: "counter packets 0 " not in cluster.run_on_host(parity_host, "nft list ruleset"))

for host in workers:
    cluster.run_on_host(host, f"mount --bind {meminfo_path} /proc/meminfo")
earlier_count = len(list_epochs("epoch_saved", "epoch_aborted"))
cluster.clear_input_rules(parity_host)
wait_until("the end of the held epoch", lambda: len(list_epochs("epoch_saved", "epoch_aborted")) > earlier_count)
_, decision = list_epochs("epoch_saved", "epoch_aborted")[earlier_count]
if decision == "epoch_aborted":
    for host in workers:
        cluster.run_on_host(host, "umount --lazy /proc/meminfo")
pathlib.Path(work_directory, "finish").touch()
cluster.wait_until(cluster.have_agents_exited, 120)
expected, actual = ("epoch_aborted", "succeeded: ", ["finished"]), (decision, cluster.get_job_result(), cluster.read_stdout_lines())
print(f"{expected=}; {actual=}")
sys.exit(actual != expected)
