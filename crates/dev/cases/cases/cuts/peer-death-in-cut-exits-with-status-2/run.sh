#!/bin/bash
# SIGTERM to one worker's host, in a cut or just after a commit, must cause a rollback. Needs root.
# CONTROL=1 sends SIGKILL just after a commit.
source "$(dirname "$0")/../../common/common.sh"
for library in openmpi mpich; do
    "mpicc.$library" -O1 -I"$common_directory" "$case_directory/model.c" -o "$model-$library"
done
phases=(in-cut after-commit)
if [ -n "${CONTROL:-}" ]; then phases=(after-commit); export FAULT_SIGNAL=SIGKILL; fi
for phase in "${phases[@]}"; do
    FAULT_PHASE=$phase count_failure unshare --pid --mount --net --ipc --fork --kill-child --mount-proc \
        python3 "$case_directory/case.py" "$build_directory" "$work_directory"
    mv "$work_directory/job" "$work_directory/job-$phase"
done
exit $((failure_count > 0))
