import signal

from compile_and_compare import *

source_directory = case_directory / "../signal-deduplication-depends-on-clocks"
model, clock_library = compile_source(source_directory / "model.c"), work_directory / "clock_offset.so"
subprocess.run(["cc", "-shared", "-fPIC", source_directory / "clock_offset.c", "-o", clock_library], check=True)
job = start_job("offset", [model], gate_steps=[150])
require_precondition(job.wait_for_saved_step(10), job.get_stderr_tail())
spare = subprocess.Popen(
    [respare, "agent", "--join", "--output-directory", job.output_directory, "--listen", "127.0.0.1:0", "--ranks", "2",
     "--parity", "1", "--checkpoint-interval", "250ms", "--failure-timeout", "5s", "--", model],
    cwd=job.launch_directory, stdin=subprocess.DEVNULL, env={**os.environ, "LD_PRELOAD": "" if is_control else clock_library})
atexit.register(terminate_process, spare)
require_precondition(job.wait_until(lambda: len(job.get_live_nodes("spare")) == 3), "the spare has not joined")
epoch_count = len(job.read_events("epoch_saved")) + 2
require_precondition(job.wait_until(lambda: len(job.read_events("epoch_saved")) >= epoch_count), job.get_stderr_tail())
for pid in (job.read_events("node_started")[0]["pid"], spare.pid):
    os.kill(pid, signal.SIGUSR2)
job.wait_until(lambda: job.read_events("signal_forwarded"))
compare_values("clock offset", (0, "signal_count=1"), get_job_result(job))
exit_with_result()
