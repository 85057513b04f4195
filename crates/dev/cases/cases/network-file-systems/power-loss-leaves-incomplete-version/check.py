"""Cuts the power once the marker of step 10 has appeared, and reads the log."""
import sys

from power_loss import LoopFileSystem

respare, model, work_directory = sys.argv[1:]
file_system = LoopFileSystem(work_directory, "ext4")
directory = file_system.mount_point
(directory / "log").write_text("header\n")
command = ["env", f"LD_PRELOAD={work_directory}/delay_sync.so", respare, "run", "--ranks", "1", "--", model]
file_system.crash_job(command, (directory / "step.10").exists)
assert (directory / "step.10").exists()
block_count = (directory / "log").read_bytes().count(b"x") // 8192
if block_count < 10:
    print(f"THE LOG IS INCOMPLETE: {block_count=}")
    sys.exit(1)
