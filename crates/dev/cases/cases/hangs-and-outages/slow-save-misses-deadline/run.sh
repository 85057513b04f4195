#!/bin/bash
# A save that moves data all the time must not miss its deadline, which is 8.5 s here. CONTROL=1 does not slow it down.
source "$(dirname "$0")/../../common/common.sh"
source "$common_directory/job_events.sh"
mpicc.openmpi -O1 -w -I"$common_directory" "$case_directory/model.c" -o "$model"
mkdir "$work_directory/job" && cd "$work_directory/job"
if [ -n "${CONTROL:-}" ]; then rate=1GB/s; else rate=700KB/s; fi
close_gate 10
: > ../events
timeout 100 "$respare" run --events ../events --ranks 2 --parity 1 --spares 0 --checkpoint-interval 1h --failure-timeout 500ms \
    --max-encoding-rate "$rate" -- "$model" < /dev/null 2> ../stderr &
while kill -0 $! 2> /dev/null && ! grep -q 'epoch_saved\|missed its deadline' ../events; do sleep 0.2; done
open_gates
status=0
wait $! || status=$?
cat ../stderr
save_seconds=$(sed -n 's/.*"save_seconds":\([0-9]*\).*/\1/p' ../events | head -n 1)
echo "expected status=0 and no missed deadline; got status=$status missed_count=$(grep -c 'missed its deadline' ../events)"
[ "$status" = 0 ] && ! grep -q 'missed its deadline' ../events || exit 1
[ -n "${CONTROL:-}" ] || [ "$save_seconds" -ge 10 ] || { echo "INVALID CASE: the save took $save_seconds s"; exit 2; }
