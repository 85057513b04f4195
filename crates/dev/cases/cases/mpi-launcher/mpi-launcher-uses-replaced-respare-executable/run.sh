#!/bin/bash
# The same respare build is installed again while a job with --mpi-launcher runs, and then a worker is killed.
# CONTROL=1 omits the second installation.
source "$(dirname "$0")/../../common/common.sh"
source "$common_directory/job_events.sh"
mpicc.mpich -DSTEP_COUNT=100 -I"$common_directory" "$common_directory/result_writer.c" -o "$model"
install "$respare" "$work_directory/respare"
mkdir "$work_directory/case" && cd "$work_directory/case" || exit 2
close_gate 50
timeout 90 ../respare run --ranks 2 --mpi-launcher 'mpiexec.mpich -n 2' --checkpoint-interval 300ms \
    --events ../events.jsonl -- "$model" < /dev/null > ../stdout 2> ../stderr &
launcher_pid=$!
wait_until has_event_count ../events.jsonl epoch_saved 2
[ -n "${CONTROL:-}" ] || install "$respare" "$work_directory/respare"
kill -KILL -- "-$(get_rank_node ../events.jsonl 1 pid)"
open_gates
exit_status=0
wait $launcher_pid || exit_status=$?
grep -m 1 deleted ../stderr || true
tail -n 1 ../stderr
actual="status $exit_status, $(wc -l < result.0) steps" expected="status 0, 100 steps"
echo "expected: $expected; got: $actual"
[ "$actual" = "$expected" ]
