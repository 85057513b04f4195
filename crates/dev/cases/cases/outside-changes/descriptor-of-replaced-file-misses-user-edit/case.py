from compile_and_compare import *
from harness import Job

model = compile_source()


def edit_steering_file(launch_directory, fifo_directory):
    """Edits steering.txt while rank 0 is blocked on a FIFO, so the edit always precedes its read."""
    deadline = time.monotonic() + 20
    for name in ("before_open", "before_read"):
        descriptor = None
        while descriptor is None:
            try:
                descriptor = os.open(fifo_directory / name, os.O_WRONLY | os.O_NONBLOCK)
            except OSError:
                require_precondition(time.monotonic() < deadline, f"no reader opened the FIFO {name}")
                time.sleep(0.005)
        while name == "before_open" and (launch_directory / "steering.txt").read_text() != "step_count=500\n":
            require_precondition(time.monotonic() < deadline, "the job's steering.txt was not published")
            time.sleep(0.005)
        if name == ("before_open" if is_control else "before_read"):
            (launch_directory / "steering.txt").write_text("step_count=2000\n")
        os.close(descriptor)


fifo_directory = create_directory("fifos")
for name in ("before_open", "before_read"):
    os.mkfifo(fifo_directory / name)
for name in ("plain", "protected"):
    (create_directory(name) / "steering.txt").write_text("step_count=100\n")
plain = subprocess.Popen(["timeout", "30", *MPI_COMMANDS["openmpi"][1], "-n", "2", model, fifo_directory],
                         cwd=work_directory / "plain", stdin=subprocess.DEVNULL, stdout=subprocess.PIPE, text=True)
edit_steering_file(work_directory / "plain", fifo_directory)
expected = plain.communicate()[0].strip()
job = Job(build_directory, work_directory / "protected",
                 ["--ranks", 2, "--checkpoint-interval", "250ms", "--unprotected-directory", fifo_directory],
                 [model, fifo_directory], timeout=40, is_in_place=True, gate_steps=[150])
require_precondition(job.wait_for_saved_step(1), job.get_stderr_tail())
job.open_gates()
edit_steering_file(job.launch_directory, fifo_directory)
result = get_job_result(job)
if result[0] in (1, 2) and "steering.txt" in job.stderr_path.read_text():
    print("RIGHT: the edit is reported")
else:
    compare_values("read after the edit", (0, expected), result)
exit_with_result()
