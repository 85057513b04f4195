from compile_and_compare import *

model = compile_source(case_directory / "../../common/segmented_model.c")
job = start_job("join", [model], ["--unprotected-directory", "trace"])
require_precondition(job.wait_for_saved_step(1), job.get_stderr_tail())
(job.launch_directory / "jobs").mkdir()
for spare_count, path in enumerate(["trace", "./trace/", "../trace"], 3):
    spare = subprocess.Popen(
        [respare, "agent", "--join", "--output-directory", job.output_directory, "--listen", "127.0.0.1:0", "--ranks", "2",
         "--parity", "1", "--checkpoint-interval", "250ms", "--failure-timeout", "5s", "--unprotected-directory", path, "--", model],
        cwd=job.launch_directory / "jobs", stdin=subprocess.DEVNULL)
    atexit.register(terminate_process, spare)
    job.wait_until(lambda: len(job.get_live_nodes("spare")) == spare_count or spare.poll() is not None)
    compare_values(path, spare_count, len(job.get_live_nodes("spare")))
exit_with_result()
