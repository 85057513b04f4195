import shlex

from compile_and_compare import (
    MPI_COMMANDS,
    Job,
    build_directory,
    compare_values,
    compile_source,
    create_directory,
    exit_with_result,
    get_job_result,
    is_control,
    require_precondition,
)

for mpi in ["openmpi", "mpich"]:
    directory, experiment = create_directory(mpi), create_directory(f"{mpi}/first experiment")
    model = compile_source(mpi=mpi, output_name=f"{mpi}/model")
    (directory / "input").write_text("1")
    (experiment / "input").write_text("2")
    option = ["-wdir", experiment.name]
    launcher = shlex.join([*map(str, MPI_COMMANDS[mpi][1]), "-n", "2", *([] if is_control else option)])
    job = Job(build_directory, directory, ["--ranks", 2, "--parity", 1, "--spares", 1, "--checkpoint-interval", "250ms",
                                           "--failure-timeout", "5s", "--mpi-launcher", launcher],
              [*option, model] if is_control else ["./model"], timeout=90, is_in_place=True, gate_steps=[1])
    require_precondition(job.wait_until(lambda: len(job.read_events("epoch_saved")) >= 2), job.get_stderr_tail())
    job.kill_node(job.get_live_nodes("worker")[0])
    status, _ = get_job_result(job)
    results = {str(path.relative_to(directory)): path.read_text() for path in directory.rglob("result")}
    compare_values(f"{mpi}: status and results", (0, {"first experiment/result": "2"}), (status, results))
exit_with_result()
