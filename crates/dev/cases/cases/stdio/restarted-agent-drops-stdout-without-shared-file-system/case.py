"""The hosts share no file system. The spare's agent is killed and started again, and later replaces the worker of rank 0."""
import os
import signal
import sys

from namespace_cluster import Cluster, run_reference

build_directory, work_directory = sys.argv[1:]
cluster = Cluster(build_directory, f"{work_directory}/job", 4,
                  ["--ranks", 2, "--parity", 1, "--spares", 1, "--checkpoint-interval", "300ms"], [f"{work_directory}/model"],
                  gate_steps=[400])
for host in cluster.holders:
    cluster.run_on_host(host, f"mount -t tmpfs tmpfs {cluster.launch_directory}")
expected = run_reference([f"{work_directory}/model"], 2)
cluster.start_agents()
assert cluster.wait_until(lambda: len(cluster.read_events("epoch_saved")) >= 2, 20), "no second epoch within 20 s"
spare_host = cluster.get_hosts("spare")[0]
if os.environ.get("CONTROL") != "1":
    cluster.signal_host(spare_host, signal.SIGKILL)
    cluster.agents[spare_host].wait(10)
    assert cluster.wait_until(lambda: not cluster.get_hosts("spare"), 10), "the spare was not fenced within 10 s"
    cluster.start_agent(spare_host)
    assert cluster.wait_until(lambda: cluster.get_hosts("spare"), 10), "the restarted agent did not join within 10 s"
worker_host = cluster.get_hosts("worker")[0]
cluster.signal_host(worker_host, signal.SIGKILL)
cluster.open_gates()
cluster.wait_until(cluster.have_agents_exited, 60)
statuses = sorted({str(agent.poll()) for host, agent in cluster.agents.items() if host != worker_host})
actual = cluster.read_stdout_lines()
logs = "".join(cluster.run_on_host(host, f"find {cluster.launch_directory} -name 'rank-0*' -type f -exec cat {{}} +")
               for host in cluster.holders)
print(f"expected statuses=['0'] line_count={len(expected)}; got statuses={statuses} line_count={len(actual)} "
      f"is_final_line_on_stdout={expected[0] in actual} is_final_line_in_any_log={expected[0] in logs} "
      f"result={cluster.get_job_result()!r}")
sys.exit(0 if (statuses, actual) == (["0"], expected) else 1)
