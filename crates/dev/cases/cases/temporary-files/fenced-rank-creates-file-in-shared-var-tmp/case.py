import pathlib
import sys

from namespace_cluster import Cluster
from verdict import exit_with_bug, is_control, require_precondition

RANK_COUNT = 4
SYMPTOM = "WRONG: the fenced rank has written to its successor's scratch file"
build_directory, work_directory = sys.argv[1], pathlib.Path(sys.argv[2])
start_path, end_path = work_directory / "start", work_directory / "end"
options = ["--ranks", RANK_COUNT, "--parity", 1, "--spares", 1, "--checkpoint-interval", "1s",
           "--failure-timeout", "6s"]
cluster = Cluster(build_directory, work_directory / "job", 6, options,
                  [work_directory / "model", start_path, end_path])


def require_event(description, predicate):
    require_precondition(cluster.wait_until(predicate, 90), f"timeout of: {description}")


def count_successor_steps():
    agents = [agent for agent in cluster.all_agents if agent.host != victim]
    return sum(agent.stderr_path.read_text().count(f"step of rank {rank}\n") for agent in agents)


cluster.start_agents()
require_event("2 epochs and a spare",
              lambda: len(cluster.read_events("epoch_saved")) >= 2 and cluster.get_hosts("spare"))
voters = map(cluster.get_host_of_node, cluster.read_events("voters_changed")[-1]["nodes"])
workers = cluster.get_hosts("worker")
victim = min(set(workers) - set(voters))
rank = workers.index(victim)
action = "drop" if is_control else "ip protocol tcp reject with tcp reset"
cluster.add_input_rule(victim, cluster.holders, action)
require_event("the successor", count_successor_steps)
start_path.touch()
require_event("100 steps of the successor",
              lambda: count_successor_steps() >= 100 or cluster.get_job_result())
end_path.touch()
require_event("the job's end", cluster.get_job_result)
print(cluster.get_job_result())
require_precondition(cluster.get_job_result() == "succeeded: ", "the job has failed")
require_event("stdout", lambda: len(cluster.read_stdout_lines()) == RANK_COUNT)
print(*cluster.read_stdout_lines(), sep="\n")
if not all(" 0 wrong" in line for line in cluster.read_stdout_lines()):
    exit_with_bug(SYMPTOM)
