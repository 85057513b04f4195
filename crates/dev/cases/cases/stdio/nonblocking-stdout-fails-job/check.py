"""Gives the launcher a stdout pipe with O_NONBLOCK, and reads at most 64 KiB of it every 10 ms."""
import os
import pathlib
import subprocess
import sys
import time

respare, model, work_directory = sys.argv[1:]


def run_launcher(label, launcher):
    launch_directory = pathlib.Path(work_directory, label)
    launch_directory.mkdir()
    reader, writer = os.pipe()
    os.set_blocking(writer, bool(os.environ.get("CONTROL")))
    job = subprocess.Popen(["timeout", "-k", "5", "40", *launcher, model], cwd=launch_directory,
                           stdin=subprocess.DEVNULL, stdout=writer, stderr=subprocess.PIPE, text=True)
    os.close(writer)
    byte_count = 0
    while chunk := os.read(reader, 1 << 16):
        byte_count += len(chunk)
        time.sleep(0.01)
    last_lines = job.communicate()[1].splitlines()[-2:]
    result = {"status": job.returncode, "byte_count": byte_count, "has_result": (launch_directory / "result").exists()}
    print(label, result, *last_lines)
    return result


expected = run_launcher("mpiexec", ["mpiexec.openmpi", "--allow-run-as-root", "--oversubscribe", "--bind-to", "none", "-n", "2"])
actual = run_launcher("respare", [respare, "run", "--ranks", "2", "--checkpoint-interval", "500ms", "--"])
sys.exit(0 if actual == expected else 1)
