"""The wrapper's trap must run after `respare stop --signal`, and the job must exit with status 0."""
from compile_and_compare import *

wrapper, model = work_directory / "wrapper.sh", compile_source(mpi="mpich")
for variant in select_variants("ksh:USR1:EXIT ksh:TERM:EXIT", "bash:USR1:EXIT bash:TERM:EXIT"):
    shell, signal_name, *other_traps = variant.split(":")
    traps = "".join(f"trap 'echo cleanup' {name}\n" for name in other_traps)
    wrapper.write_text(f"{traps}trap 'touch trapped.$RESPARE_RANK' {signal_name}\n\"$@\"\nexit 0\n")
    options = ["--ranks", 2, "--parity", 1, "--checkpoint-interval", "250ms", "--failure-timeout", "5s"]
    job = Job(build_directory, work_directory / variant.replace(":", "-"), options, [shell, wrapper, model],
              timeout=50, is_in_place=True)
    require_precondition(job.wait_for_saved_step(10), f"no epoch was saved: {job.get_stderr_tail()}")
    subprocess.run([respare, "stop", "--signal", signal_name], cwd=job.launch_directory, timeout=40, check=True)
    status, _ = get_job_result(job)
    trap_names = sorted(path.name for path in job.launch_directory.glob("trapped.*"))
    compare_values(f"{variant}: status and files of the trap", (0, ["trapped.0", "trapped.1"]), (status, trap_names))
exit_with_result()
