"""Cuts the power when the old restart disappears, then runs the next job."""
import os
import sys

from power_loss import MPIEXEC_LAUNCHER, LoopFileSystem

EXPECTED_RESTARTS = {"restart.1": b"old restart",
                     "restart.2": b"".join(bytes([index + 1]) * (1 << 20) for index in range(100))}

respare, model, work_directory, kind = sys.argv[1:]
file_system = LoopFileSystem(work_directory, kind)
mount_point = file_system.mount_point
respare_launcher = [respare, "run", "--ranks", "2", "--parity", "1", "--spares", "0",
                    "--checkpoint-interval", "300ms", "--failure-timeout", "10s", "--"]


def check_pointer(label):
    name = (mount_point / "pointer").read_text()
    is_complete = (mount_point / name).exists() and (mount_point / name).read_bytes() == EXPECTED_RESTARTS[name]
    lengths = {path.name: path.stat().st_size for path in sorted(mount_point.glob("restart.*"))}
    print(f"{kind}, {label}: pointer={name}, expected {len(EXPECTED_RESTARTS[name])} valid bytes; "
          f"got {lengths}, is_complete={is_complete}")
    return is_complete


(mount_point / "restart.1").write_bytes(EXPECTED_RESTARTS["restart.1"])
(mount_point / "pointer").write_text("restart.1")
launcher = MPIEXEC_LAUNCHER if os.environ.get("USE_MPIEXEC") else respare_launcher
file_system.crash_job([*launcher, model], lambda: not (mount_point / "restart.1").exists())
was_complete = check_pointer("after the crash")
next_job = file_system.run_job([*respare_launcher, model, "idle"])
print(*(line for line in next_job.stderr.splitlines() if "restart.2" in line), sep="\n")
is_complete = check_pointer(f"after the next run (status {next_job.returncode})")
sys.exit(0 if was_complete and is_complete else 1)
