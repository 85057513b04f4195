"""Each job must succeed, publish the log, and name the killed process with that file. `idle` holds the rank's streams,
`detached` does not, and `terminated` does in a job that gets SIGTERM. Only `idle` may take 15 failure timeouts."""
from compile_and_compare import *

WRAPPER = """mkfifo "$0.$$"
{{ echo begin >&3; echo > "$0.$$"; exec sleep 1000; }} 3> monitor.log {redirections} &
read -r line < "$0.$$"
"$1"
{cleanup}
"""
model, jobs = compile_source(mpi="mpich"), {}
for variant in select_variants("detached terminated idle"):
    script = WRAPPER.format(redirections="> /dev/null 2>&1" if variant == "detached" else "", cleanup="kill $!; wait" if is_control else "")
    failure_timeout = {"detached": "60s", "terminated": "6s", "idle": "2s"}[variant]
    jobs[variant] = start_job(variant, ["sh", "-c", script, work_directory / "ready", model], rank_count=1, interval="1m",
                              failure_timeout=failure_timeout, timeout=80, gate_steps=[10] if variant == "terminated" else [])
if job := jobs.get("terminated"):
    require_precondition(job.wait_for_saved_step(0), f"no epoch was saved: {job.get_stderr_tail()}")
    subprocess.run([respare, "stop", "--signal", "TERM", "--output-directory", job.output_directory], timeout=40, check=True)
    job.open_gates()
for variant, job in jobs.items():
    status, log_path = get_job_result(job)[0], job.output_directory / "monitor.log"
    has_warning = 'background process "sleep" is killed with "monitor.log"' in job.stderr_path.read_text()
    compare_values(f"{variant}: status, log and warning", (0, "begin\n", not is_control),
                   (status, log_path.exists() and log_path.read_text(), has_warning))
exit_with_result()
