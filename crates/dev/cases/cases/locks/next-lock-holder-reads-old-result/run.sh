#!/bin/bash
# A job holds a lock while it rewrites its result, until it exits. A postprocessor waits for that lock.
# With CONTROL=1 the job runs under mpiexec.
source "$(dirname "$0")/../../common/common.sh"
source "$common_directory/job_events.sh"
mpicc.openmpi -O1 -I"$common_directory" "$case_directory/model.c" -o "$model"
mkdir "$work_directory/launch"
cd "$work_directory/launch" || exit 2
touch lock
echo old > result
launcher=("$respare" run --ranks 1 --parity 1 --spares 0 --failure-timeout 10s --)
[ -z "${CONTROL:-}" ] || launcher=("${mpiexec[@]}" -n 1)
timeout -s KILL 60 "${launcher[@]}" "$model" < /dev/null &> ../log &
job=$!
wait_until grep -q locked ../log
actual=$(flock lock head -n 1 result)
wait "$job" || { cat ../log; exit 2; }
[ "$actual" = new ] || { echo "WRONG: the next holder of the lock reads the old result"; exit 1; }
