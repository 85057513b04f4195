import sys

from namespace_cluster import Cluster
from verdict import compare_values, exit_with_result, is_control, require_precondition

HOST_COUNT = 3
LAUNCHER = "mpiexec.openmpi --allow-run-as-root --bind-to none -n 1 -x MODEL_INCREMENT=100"
build_directory, work_directory = sys.argv[1:]
options = ["--ranks", 1, "--parity", 1, "--spares", 1, "--snapshot", "regions",
           "--checkpoint-interval", "200ms", "--failure-timeout", "5s", "--mpi-launcher", LAUNCHER]
cluster = Cluster(build_directory, f"{work_directory}/job", HOST_COUNT, options,
                  [f"{work_directory}/model"], gate_steps=[100])
environment = cluster.environment
for host in range(HOST_COUNT):
    cluster.environment = {**environment, "MODEL_INCREMENT": str(host + 1)}
    cluster.start_agent(host)
is_ready = cluster.wait_until(lambda: len(cluster.read_events("epoch_saved")) >= 2, 60)
require_precondition(is_ready, "no epoch is saved")
if not is_control:
    cluster.kill_hosts(cluster.get_hosts("worker"))
cluster.open_gates()
cluster.wait_until(cluster.have_agents_exited, 60)
require_precondition(cluster.get_job_result() == "succeeded: ", cluster.get_job_result())
result = int((cluster.launch_directory / "result-0").read_text())
compare_values("result with the launcher's increment", 20000, result)
exit_with_result()
