import sys
from pathlib import Path

from bridged_agents import BridgedAgents
from verdict import compare_values, exit_with_result, require_precondition

MIN_GRANT_COUNT = 10
build_directory, launch_directory, model = sys.argv[1:]
agents = BridgedAgents(build_directory, launch_directory, 4,
                       ["--ranks", 2, "--parity", 1, "--spares", 1, "--checkpoint-interval", "5s"], [model])


def count_grants(pid):
    """Returns how often the helper threads of the agent `pid` have run."""
    threads = [path for path in Path(f"/proc/{pid}/task").iterdir() if (path / "comm").read_text() == "respare-lent\n"]
    return sum(int((path / "schedstat").read_text().split()[2]) for path in threads)


# These two epochs try the waits. A loaded host can keep the ranks from their CPUs during one of them.
for epoch in (3, 4):
    require_precondition(agents.wait_for_events("epoch_saved", epoch, 120), agents.describe_job())
    workers = agents.list_nodes("worker")
    grant_count = sum(count_grants(worker["pid"]) for worker in workers)
    if grant_count >= MIN_GRANT_COUNT:
        break
compare_values(f"lends_cpus, with {grant_count=}", True, grant_count >= MIN_GRANT_COUNT)
agents.kill_node(workers[1])
compare_values("continues", True, agents.wait_for_events("epoch_saved", epoch + 1, 120))
compare_values("rollback_count", 1, len(agents.read_events("recovery_completed")))
print(agents.describe_job())
exit_with_result()
