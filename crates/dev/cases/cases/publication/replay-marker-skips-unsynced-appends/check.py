"""Cuts the power when step.100 appears, runs the next job, and checks the log lines that the program had synced."""
import os
import sys

from power_loss import MPIEXEC_LAUNCHER, LoopFileSystem

CRASH_STEP = 100

respare, model, work_directory, kind = sys.argv[1:]
file_system = LoopFileSystem(work_directory, kind)
log_path = file_system.mount_point / "log"
respare_launcher = [respare, "run", "--ranks", "2", "--parity", "1", "--spares", "0",
                    "--checkpoint-interval", "2500ms", "--failure-timeout", "10s", "--"]
log_path.write_text("0000000\n")
launcher = MPIEXEC_LAUNCHER if os.environ.get("USE_MPIEXEC") else respare_launcher
file_system.crash_job([*launcher, model], (file_system.mount_point / f"step.{CRASH_STEP}").exists)
next_job = file_system.run_job([*respare_launcher, model, "idle"])
log = log_path.read_bytes()
wrong_line_count = sum(log[8 * step:8 * step + 8] != b"%07d\n" % step for step in range(CRASH_STEP + 1))
print(f"{kind}: the next run has status={next_job.returncode} warning_count={next_job.stderr.count(' WARN ')}; the log "
      f"has length={len(log)} zero_byte_count={log.count(0)} wrong_line_count={wrong_line_count}, expected 0")
sys.exit(1 if wrong_line_count else 0)
