#!/bin/bash
# Before the first checkpoint call, a cut must fall in any MPI call from 10 s after MPI_Init. CONTROL=1 adds barriers.
source "$(dirname "$0")/../../common/common.sh"
compile_c
mkdir "$work_directory/launch" && cd "$work_directory/launch"
timeout -s INT -k 5 90 "$respare" run --ranks 2 --checkpoint-interval 1s --failure-timeout 500ms -- "$model" < /dev/null > ../stdout 2> ../stderr
epoch_count=$(sed '/spin-up is complete/q' ../stderr | grep -c "saved epoch" || true)
echo "expected saved epochs during the spin-up; got epoch_count=$epoch_count warning_count=$(grep -c WARNING ../stderr)"
[ "$epoch_count" -gt 0 ]
