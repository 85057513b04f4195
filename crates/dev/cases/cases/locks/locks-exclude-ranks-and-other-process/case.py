import fcntl

from compile_and_compare import *

model = compile_source()
for kind in select_variants("flock record directory"):
    launch_directory, holder = create_directory(kind), create_directory(f"{kind}-holders") / "holder"
    for name in "contended", "uncontended":
        (pathlib.Path.mkdir if kind == "directory" else pathlib.Path.touch)(launch_directory / name)
    fcntl.lockf(os.open(launch_directory / "records", os.O_RDWR | os.O_CREAT), fcntl.LOCK_SH, 10, 10)
    launcher = [respare, "run", "--ranks", "4", "--ranks-per-node", "2", "--checkpoint-interval", "200ms",
                "--unprotected-directory", holder.parent, "--"]
    if is_control:
        launcher = [*MPI_COMMANDS["openmpi"][1], "-n", "4"]
    job = subprocess.Popen(["timeout", "-s", "KILL", "60", *launcher, model, kind, holder.parent], cwd=launch_directory,
                           stdin=subprocess.DEVNULL)
    overlap_count = 0
    while job.poll() is None:
        descriptor = os.open(launch_directory / "contended", os.O_RDONLY if kind == "directory" else os.O_RDWR)
        (fcntl.lockf if kind == "record" else fcntl.flock)(descriptor, fcntl.LOCK_EX)
        for _ in range(5):
            overlap_count += holder.exists()
            time.sleep(0.0005)
        os.close(descriptor)
        time.sleep(0.01)
    compare_values(f"{kind}: exit status and overlap_count", (0, 0), (job.returncode, overlap_count))
exit_with_result()
