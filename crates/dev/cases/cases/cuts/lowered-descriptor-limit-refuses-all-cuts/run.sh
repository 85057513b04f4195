#!/bin/bash
# The program lowers its soft limit of open files to 256 after MPI_Init. CONTROL=1 lowers it to 1024.
# shellcheck disable=SC1091,SC2154
. "$(dirname "$0")/../../common/common.sh"
mpicc.openmpi -O1 -I"$common_directory" "$case_directory/model.c" -o "$model"
python3 - "$build_directory" "$work_directory/job" "$model" <<'END'
import sys

from harness import Job
from verdict import exit_with_bug, is_control, require_precondition

options = ["--ranks", 2, "--parity", 1, "--spares", 1, "--checkpoint-interval", "200ms", "--failure-timeout", "5s"]
job = Job(sys.argv[1], sys.argv[2], options, [sys.argv[3], 1024 if is_control else 256], is_in_place=True, gate_steps=[20])
is_saved = job.wait_for_saved_step(10)
if is_saved:
    job.kill_node(job.get_live_nodes("worker")[0])
status = job.wait_for_exit()
print(f"{is_saved=} {status=}\n{job.get_stderr_tail(2)}")
if not is_saved and any("but MPI needs numbers" in event["reason"] for event in job.read_events("epoch_aborted")):
    exit_with_bug("respare's own placeholder refuses every cut")
require_precondition(is_saved, "no epoch was saved, for another reason")
sys.exit(status != 0)
END
