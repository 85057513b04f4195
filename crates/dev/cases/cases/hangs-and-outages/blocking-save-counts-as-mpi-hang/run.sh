#!/bin/bash
# A save in blocking mode that takes longer than 15 failure timeouts is not a hang of the program.
# CONTROL=1 uses background mode at the same rate.
source "$(dirname "$0")/../../common/common.sh"
mpicc.openmpi -O1 "$case_directory/model.c" -o "$model"
if [ -n "${CONTROL:-}" ]; then mode=background; else mode=blocking; fi
mkdir "$work_directory/job" && cd "$work_directory/job"
status=0
close_gate 0
: > ../events
timeout 100 "$respare" run --events ../events --ranks 3 --checkpoint-mode "$mode" --checkpoint-interval 1s --failure-timeout 200ms \
    --max-encoding-rate 14MB/s -- "$model" < /dev/null 2> ../stderr &
# A save takes 17 s. The gate opens during the fourth, so their number does not depend on the speed of the steps.
while kill -0 $! 2> /dev/null && [ "$(grep -c epoch_started ../events)" -lt 4 ]; do sleep 0.2; done
sleep 3
open_gates
wait $! || status=$?
cat ../stderr
echo "expected status=0 and no reported hang; got status=$status hang_count=$(grep -c 'waited in MPI' ../stderr)"
[ "$status" = 0 ] && ! grep -q 'waited in MPI' ../stderr
