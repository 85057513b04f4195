import subprocess
import time

from compile_and_compare import (
    build_directory,
    case_directory,
    compare_values,
    compile_source,
    create_directory,
    exit_with_result,
    require_precondition,
    work_directory,
)

model = compile_source("../wrapper-keeps-released-lock-after-rank-exit/model.c")
directory, release_path = create_directory("launch"), work_directory / "release"
for path in (directory / "lock-0", directory / "lock-1", release_path):
    path.touch()
launcher = ["timeout", "-s", "KILL", "60", f"{build_directory}/respare", "run", "--ranks", "1"]
launcher += ["--parity", "1", "--spares", "0", "--failure-timeout", "10s", "--", "bash"]
processes = []
for index in (0, 1):
    log_path = work_directory / f"log-{index}"
    command = [f"{case_directory}/wrapper.sh", model, f"lock-{index}", f"lock-{1 - index}"]
    with log_path.open("w") as log:
        process = subprocess.Popen(
            [*launcher, *command, release_path], cwd=directory, stdin=subprocess.DEVNULL, stderr=log
        )
    processes.append(process)
    while "released" not in log_path.read_text():
        require_precondition(process.poll() is None, log_path.read_text())
        time.sleep(0.02)
release_path.write_text("1")
for process in processes:
    compare_values("exit status of a job that waits for the other's lock", 0, process.wait())
exit_with_result()
