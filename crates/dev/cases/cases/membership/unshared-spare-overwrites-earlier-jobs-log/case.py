import pathlib
import sys

from namespace_cluster import Cluster
from verdict import exit_with_bug, is_control, require_precondition

work_directory = pathlib.Path(sys.argv[2])
options = ["--ranks", 2, "--parity", 1, "--spares", 1, "--checkpoint-interval", "200ms",
           "--output-directory", "output", "--continue"]
cluster = Cluster(sys.argv[1], work_directory / "job", 4, options, [])
for host in cluster.holders:
    cluster.run_on_host(host, f"mount -t tmpfs tmpfs {cluster.launch_directory}")


def read_log(host):
    return cluster.run_on_host(host, f"cat {cluster.launch_directory}/output/stdout/rank-0.log "
                                     "2> /dev/null || true")


def wait_for(description, predicate):
    require_precondition(cluster.wait_until(predicate, 90), f"timeout: {description}")


def run_job(label, has_failure):
    """Returns the host that runs rank 0 at the end."""
    end_path = work_directory / f"end-{label}"
    cluster.command = [str(work_directory / "model"), label, str(end_path)]
    cluster.event_path = work_directory / f"events-{label}"
    cluster.events, cluster.event_offset = [], 0
    cluster.start_agents()
    wait_for("the start", lambda: cluster.read_events("job_started"))
    wait_for("the spare", lambda: cluster.get_hosts("spare"))
    first_host = cluster.get_hosts("worker")[0]
    wait_for("step 19 is logged", lambda: f"{label} rank 0 step 19" in read_log(first_host))
    if has_failure:
        cluster.kill_hosts([first_host])
        wait_for("the recovery", lambda: cluster.read_events("recovery_completed"))
    end_path.touch()
    wait_for("the agents' exit", cluster.have_agents_exited)
    require_precondition(cluster.get_job_result() == "succeeded: ", cluster.get_job_result())
    print(f"job={label} {first_host=} last_host={cluster.get_hosts('worker')[0]}")
    return cluster.get_hosts("worker")[0]


def format_lines(label):
    return "".join(f"{label} rank 0 step {step}\n" for step in range(100))


spare_host = run_job("first", True)
require_precondition(read_log(spare_host) == format_lines("first"), "the first log is incomplete")
last_host = run_job("second", not is_control)
require_precondition(is_control or last_host == spare_host, "the second job has another spare")
for host in cluster.holders:
    log = read_log(host)
    print(f"{host=} first_count={log.count('first')} second_count={log.count('second')} "
          f"nul_count={log.count(chr(0))}")
if not read_log(spare_host).startswith(format_lines("first")):
    exit_with_bug("WRONG: the second job has overwritten the first job's only complete log")
if not read_log(last_host).endswith(format_lines("second")):
    exit_with_bug("WRONG: the second job's log is incomplete")
