#!/bin/bash
# A program that links librespare runs under images with --share-unwritten-pages, and one of its three workers is killed. The holders
# of the other two must outlive the rollback. With CONTROL=1 the same program does not use librespare.
# shellcheck disable=SC1091,SC2154
source "$(dirname "$0")/../../common/common.sh"
source "$common_directory/job_events.sh"
if [ -n "${CONTROL:-}" ]; then mpicc.openmpi -O1 "$case_directory/model.c" -o "$model"; else compile_c -DUSES_API; fi
mkdir "$work_directory/launch" && cd "$work_directory/launch" || exit 2
events=$work_directory/events.jsonl
OMPI_MCA_mpi_yield_when_idle=1 timeout 120 "$respare" run --ranks 3 --parity 1 --spares 1 --checkpoint-interval 1s --node-memory 120MiB \
    --share-unwritten-pages --failure-timeout 10s --events "$events" -- "$model" "$work_directory/end" \
    > "$work_directory/stdout" 2> "$work_directory/stderr" &

# An epoch with shared pages follows one in which the ranks have found them.
has_three_holders() { [ "$(pgrep --count --ns $$ --nslist pid --exact respare-holder)" -ge 3 ]; }
wait_until has_event_count "$events" epoch_saved 1
wait_until has_three_holders
epoch_count=$(grep -c epoch_saved "$events")
wait_until has_event_count "$events" epoch_saved $((epoch_count + 2))
# The next epoch starts only once every worker has copied its shard.
start_count=$(grep -c epoch_started "$events")
wait_until has_event_count "$events" epoch_started $((start_count + 1))
kill_together "-$(get_rank_node "$events" 2 pid)"
wait_until has_event_count "$events" recovery_started 1
touch "$work_directory/end"
status=0
wait $! || status=$?
expected="0 3" actual="$status $(grep -c '^wrong_count=0$' "$work_directory/stdout" || true)"
echo "expected status and count of right ranks: $expected; got: $actual; $(tail -1 "$work_directory/stderr")"
[ "$actual" != "$expected" ] || exit 0
[ "$status" = 3 ] && grep -q "a saved shard failed its checksum or was lost with a rank" "$work_directory/stderr" || exit 2
echo "WRONG: the rollback has destroyed the shard of a healthy worker"
exit 1
