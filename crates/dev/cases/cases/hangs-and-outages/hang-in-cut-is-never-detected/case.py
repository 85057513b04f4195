"""A firewall resets MPI's TCP traffic from one worker to another for 0.6 s, while the ranks negotiate a cut."""
import os
import re
import sys
import time

from namespace_cluster import Cluster, run_reference

RESET_SECONDS, COMPLETION_TIMEOUT = 0.6, int(os.environ.get("COMPLETION_TIMEOUT_SECONDS", "60"))
build_directory, work_directory, attempt_index = sys.argv[1:]
is_control = os.environ.get("CONTROL") == "1"
cluster = Cluster(build_directory, f"{work_directory}/job-{attempt_index}", 8,
                  ["--ranks", 4, "--checkpoint-interval", "10m" if is_control else "300ms", "--failure-timeout", "800ms"],
                  [f"{work_directory}/model"])
expected = run_reference([f"{work_directory}/model"], 4)
cluster.start_agents()
assert cluster.wait_until(lambda: cluster.read_events("epoch_saved"), 20), "no epoch within 20 s"
workers = cluster.get_hosts("worker")
rank_pid = next(event["pid"] for event in cluster.read_events("rank_started") if event["rank"] == 1)
# A reset between the agents would cause a rollback by itself.
rank_pids = [event["pid"] for event in cluster.read_events("rank_started")]
mpi_ports = ", ".join({line.split()[2].rsplit(":", 1)[1] for line in cluster.run_on_host(workers[1], "ss -Htnp state established").splitlines()
                       if any(f"pid={pid}," in line for pid in rank_pids)})


def read_sleep_count():
    return re.search(r"^voluntary_ctxt_switches:\s*(\d+)", open(f"/proc/{rank_pid}/status").read(), re.MULTILINE)[1]


def is_rank_waiting_for_cut():
    """Rank 1 sleeps every 10 ms, unless it has voted for a cut and spins until ranks 2 and 3 have voted too."""
    sleep_count = read_sleep_count()
    time.sleep(0.08)
    return sleep_count == read_sleep_count() and cluster.read_events("epoch_started", "epoch_saved")[-1]["event"] == "epoch_started"


assert is_control or cluster.wait_until(is_rank_waiting_for_cut, 10), "rank 1 did not wait for a cut within 10 s"
cluster.add_input_rule(workers[1], [workers[0]], f"tcp dport {{ {mpi_ports} }} reject with tcp reset")
time.sleep(RESET_SECONDS)
cluster.clear_input_rules(workers[1])
cluster.wait_until(cluster.have_agents_exited, COMPLETION_TIMEOUT)
statuses, actual = sorted({str(agent.poll()) for agent in cluster.all_agents}), cluster.read_stdout_lines()
print(f"expected statuses=['0'] stdout={expected}, after a rollback at 15 failure timeouts (12 s); "
      f"got statuses={statuses} stdout={actual} within {COMPLETION_TIMEOUT} s; "
      f"rollback_reasons={[event['reason'] for event in cluster.read_events('rank_lost', 'node_fenced')]} "
      f"result={cluster.get_job_result()!r}")
sys.exit(0 if (statuses, actual) == (["0"], expected) else 1)
