#!/bin/bash
# After the program, the wrappers of two jobs take two locks in opposite order, and never hold both.
# With CONTROL=1 they unlock the first explicitly before they close it.
source "$(dirname "$0")/../../common/common.sh"
source "$common_directory/job_events.sh"
mpicc.openmpi -O1 -I"$common_directory" "$case_directory/model.c" -o "$model"
mkdir "$work_directory/launch"
cd "$work_directory/launch" || exit 2
touch lock-0 lock-1 ../release
launcher=("$respare" run --ranks 1 --parity 1 --spares 0 --failure-timeout 10s --)
job_ids=()
for index in 0 1; do
    timeout -s KILL 60 "${launcher[@]}" bash "$case_directory/wrapper.sh" "$model" "lock-$index" "lock-$((1 - index))" \
        "$work_directory/release" < /dev/null &> "../log-$index" &
    job_ids+=($!)
    wait_until grep -qs released "../log-$index"
done
echo 1 > ../release
for job_id in "${job_ids[@]}"; do wait "$job_id" || failure_count=$((failure_count + 1)); done
if grep -q "lock timeout" ../log-*; then echo "WRONG: a lock that the wrapper has closed is still held"; exit 1; fi
[ "$failure_count" = 0 ] || { cat ../log-*; exit 2; }
