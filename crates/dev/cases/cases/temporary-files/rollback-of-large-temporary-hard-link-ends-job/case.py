import atexit
import os
import subprocess

from compile_and_compare import compile_source, create_directory, get_job_result, start_job
from verdict import compare_values, exit_with_result, is_control, require_precondition

directory = create_directory("temporary")
subprocess.run(["mount", "-t", "tmpfs", "-o", "size=64M", "tmpfs", directory], check=True)
atexit.register(subprocess.run, ["umount", "--lazy", directory])
os.environ["TMPDIR"] = str(directory)
paths = [directory / "log", directory / "alias"]
paths[0].write_text(" " * (100 if is_control else 10 << 20))
os.link(*paths)
# With --step-timeout, no cut is forced while the rank waits at gate 40.
job = start_job("launch", [compile_source(), paths[0]], ["--step-timeout", "5m"], rank_count=1, timeout=80, gate_steps=[20, 40])
require_precondition(job.wait_for_saved_step(20), job.get_stderr_tail())
job.open_gates(20)
require_precondition(job.wait_until(lambda: paths[0].read_text().endswith("39\n")), job.get_stderr_tail())
job.kill_node(job.get_live_nodes("worker")[0])
status, _ = get_job_result(job)
compare_values("status", 0, status)
for path in paths:
    compare_values(f"lines of {path.name}", list(range(60)), list(map(int, path.read_text().split())))
exit_with_result()
