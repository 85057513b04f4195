#!/bin/bash
# The launch directory is renamed in the middle of the first seal. The job must ask for the old name, and succeed once that is back.
source "$(dirname "$0")/../../common/common.sh"
source "$common_directory/job_events.sh"
mpicc.openmpi -O1 -I"$common_directory" "$case_directory/../moved-launch-directory-ends-job/model.c" -o "$model"
cc -shared -fPIC "$case_directory/move_directory.c" -o "$work_directory/move_directory.so"
export MOVED_DIRECTORY=$work_directory/launch NEW_DIRECTORY=$work_directory/renamed MARKER_DIRECTORY=$work_directory/marker
mkdir "$MOVED_DIRECTORY"
cd "$MOVED_DIRECTORY"
close_gate 10
TRIGGER_TEXT=/code/list- LD_PRELOAD=$work_directory/move_directory.so timeout -k 5 90 \
    "$respare" run --ranks 1 --checkpoint-interval 300ms -- "$model" < /dev/null 2> ../stderr &
wait_until grep -qs "move it back to $MOVED_DIRECTORY\|the job failed" ../stderr
mv "$NEW_DIRECTORY" "$MOVED_DIRECTORY" || exit 2
open_gates
status=0
wait $! || status=$?
actual="status=$status result=$(cat result 2> /dev/null || echo absent)"
echo "expected status=0 result=complete, got $actual"
[ "$actual" = "status=0 result=complete" ] || { cat ../stderr; exit 1; }
