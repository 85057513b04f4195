import subprocess

from compile_and_compare import (
    compare_values,
    compile_source,
    create_directory,
    exit_with_result,
    get_job_result,
    is_control,
    require_precondition,
    start_job,
)

WRAPPER = 'if rm "$0"; then start=warm; else start=cold; fi; "$1" && echo $start'
mount, model = create_directory("mount"), compile_source(uses_api=True)
subprocess.run(["mount", "-t", "tmpfs", "-o", "size=32m", "none", mount], check=True)
for snapshot in ["image", "regions"]:
    (mount / "restart").write_bytes(b"x" * (1024 if is_control else 8 << 20))
    job = start_job(snapshot, ["sh", "-c", WRAPPER, mount / "restart", model], ["--snapshot", snapshot], 1, "never", gate_steps=[1])
    require_precondition(job.wait_until(lambda: "initialized" in job.get_stderr_tail(50)), job.get_stderr_tail())
    job.kill_node(job.get_live_nodes("worker")[0])
    compare_values(snapshot, (0, "warm"), get_job_result(job))
exit_with_result()
