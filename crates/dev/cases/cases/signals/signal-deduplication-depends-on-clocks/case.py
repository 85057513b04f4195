import signal

from compile_and_compare import *

model = compile_source()
clock_library = work_directory / "clock_offset.so"
subprocess.run(["cc", "-shared", "-fPIC", case_directory / "clock_offset.c", "-o", clock_library], check=True)
for variant in select_variants("clock_offset late_copy late_copy_to_ranks distinct_signals", "broadcast"):
    job = start_job(variant, [model], gate_steps=[250])
    require_precondition(job.wait_for_saved_step(10), job.get_stderr_tail())
    pids = [event["pid"] for event in job.read_events("node_started")][:2]
    if variant in ("clock_offset", "broadcast"):
        spare = subprocess.Popen(
            [respare, "agent", "--join", "--output-directory", job.output_directory.name, "--listen", "127.0.0.1:0",
             *["--ranks", "2", "--parity", "1", "--spares", "2", "--checkpoint-interval", "250ms", "--failure-timeout", "5s", "--"], model],
            cwd=job.launch_directory, stdin=subprocess.DEVNULL, stderr=(work_directory / "spare.stderr").open("w"),
            env={**os.environ, **({"LD_PRELOAD": str(clock_library)} if variant == "clock_offset" else {})})
        atexit.register(terminate_process, spare)
        require_precondition(job.wait_until(lambda: len(job.get_live_nodes("spare")) == 3),
                             (work_directory / "spare.stderr").read_text())
        pids[1] = spare.pid
    first_pids, second_pids = pids[:1], pids[1:]
    if variant == "late_copy_to_ranks":
        # A scheduler signals the agents, and then their children: the ranks and the probe processes.
        first_pids = [event["pid"] for event in job.read_events("node_started")]
        second_pids = [int(child) for pid in first_pids for path in pathlib.Path(f"/proc/{pid}/task").glob("*/children")
                       for child in path.read_text().split()]
    for pid in first_pids:
        os.kill(pid, signal.SIGUSR2)
    time.sleep({"late_copy": 2.5, "late_copy_to_ranks": 0.6, "distinct_signals": 1.5}.get(variant, 0))
    for pid in second_pids:
        os.kill(pid, signal.SIGUSR2)
    compare_values(variant, (0, f"signal_count={2 if variant == 'distinct_signals' else 1}"), get_job_result(job))
exit_with_result()
