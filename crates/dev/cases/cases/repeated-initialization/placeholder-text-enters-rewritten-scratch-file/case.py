"""Each host has its own $TMPDIR."""
import pathlib
import sys

from namespace_cluster import Cluster
from verdict import compare_values, exit_with_result, is_control, require_precondition

build_directory, work_directory = map(pathlib.Path, sys.argv[1:])
scratch_directory = work_directory / "scratch"
scratch_directory.mkdir()
options = ["--ranks", 1, "--parity", 1, "--spares", 1, "--snapshot", "regions", "--checkpoint-interval", "200ms",
           "--failure-timeout", "5s"]
cluster = Cluster(build_directory, work_directory / "job", 3, options, [work_directory / "model"],
                  environment={"TMPDIR": str(scratch_directory)}, gate_steps=[20])
for host in cluster.holders:
    cluster.run_on_host(host, f"mount -t tmpfs tmpfs {scratch_directory}")
cluster.start_agents()
is_saved = cluster.wait_until(lambda: any(event["step"] == 20 for event in cluster.read_events("epoch_saved")), 60)
require_precondition(is_saved, "no epoch of step 20 was saved")
if not is_control:
    cluster.kill_hosts(cluster.get_hosts("worker")[:1])
    require_precondition(cluster.wait_until(lambda: cluster.read_events("recovery_started"), 60), "no recovery")
cluster.open_gates()
require_precondition(cluster.wait_until(cluster.have_agents_exited, 60), "the job has not ended")
require_precondition(cluster.get_job_result().startswith("succeeded"), cluster.get_job_result())
compare_values("published result", "step 10\nstep 30\n", (cluster.launch_directory / "result").read_text())
exit_with_result()
