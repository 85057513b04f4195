from compile_and_compare import *

model = compile_source(mpi="mpich", uses_api=True)
options = ["--ranks", 1, "--parity", 1, "--spares", 2, "--checkpoint-interval", "200ms", "--failure-timeout", "20s",
           "--snapshot", "regions"]


def start_with_stdin(name, command, record_bytes, is_pipe=False, gate_steps=()):
    """`Job` has no option for stdin, so a script redirects it. A pipe has a writer until the job ends."""
    directory = create_directory(f"{name}-launcher")
    (directory / "input").write_text("".join(f"{number:>{record_bytes - 1}}\n" for number in range(41)))
    source = directory / ("pipe" if is_pipe else "input")
    if is_pipe:
        os.mkfifo(source)
        os.write(os.open(source, os.O_RDWR), (directory / "input").read_bytes())
    (directory / "respare").write_text(f'#!/bin/sh\nexec "{respare}" "$@" < "{source}"\n')
    (directory / "respare").chmod(0o755)
    return Job(directory, work_directory / name, options, command, gate_steps=gate_steps)


for name in select_variants("stream closed reopened stream-pipe"):
    job = start_with_stdin(name, [model, name.removesuffix("-pipe")], 512, name.endswith("-pipe"), gate_steps=[21])
    if job.wait_for_saved_step(21) and not is_control:
        job.kill_node(job.get_live_nodes("worker")[0])
    job.open_gates()
    compare_values(f"{name}: status and sum", (0, "820"), get_job_result(job))

compare_values("unit of the initialization", (0, "40"), get_job_result(start_with_stdin("header", [work_directory / "model"], 4)))
job = start_with_stdin("unit", [work_directory / "model", "steps"], 4)
compare_values("unit of the steps", (2, True), (job.wait_for_exit(), "position in stdin" in job.stderr_path.read_text()))
exit_with_result()
