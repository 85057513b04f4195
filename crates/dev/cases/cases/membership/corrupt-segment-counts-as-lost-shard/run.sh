#!/bin/bash
# One bit flips in rank 0's saved snapshot, and then M = 2 other workers are killed. If a scrub has repaired the shard before
# that, the job must succeed. Otherwise these are M + 1 failures: the job must end with status 3, name the three nodes and print
# no result, unless the short shards are rebuilt before anything reads the bit. CONTROL=1 flips no bit.
source "$(dirname "$0")/../../common/common.sh"
source "$common_directory/job_events.sh"
cc -O2 -I"$include_directory" "$case_directory/model.c" -o "$model" "${link_options[@]}"

# check_job SCRUB_INTERVAL EXPECTED_PATTERN
check_job() {
    mkdir "$work_directory/$1" && cd "$work_directory/$1"
    local prefix=$work_directory/$1 expected=$2 status=0 actual
    local events=$prefix.jsonl
    timeout 60 "$respare" run --ranks 3 --parity 2 --spares 2 --checkpoint-interval 10m --scrub-interval "$1" --events "$events" \
        -- "$model" "$prefix.release" > "$prefix.stdout" 2> "$prefix.stderr" &
    wait_until has_event_count "$events" epoch_saved 1
    if [ -n "${CONTROL:-}" ]; then
        expected="0 3 3 0"
    else
        python3 "$case_directory/flip_bit.py" "$(get_rank_node "$events" 0 pid)" || { kill $!; wait; exit 2; }
        [ "$1" = 1h ] || wait_until has_event_count "$events" redundancy_restored 1
    fi
    kill_together "-$(get_rank_node "$events" 1 pid)" "-$(get_rank_node "$events" 2 pid)"
    touch "$prefix.release"
    wait $! || status=$?
    actual="$status $(wc -l < "$prefix.stdout") $(grep -c '^wrong_count=0$' "$prefix.stdout" || true)"
    actual+=" $(grep -cE 'job_finished.*lost nodes [0-9]+, [0-9]+, [0-9]+ and tolerates 2' "$events" || true)"
    echo "expected status and counts of lines, right ranks and losses: $expected; got: $actual; $(tail -1 "$prefix.stderr")"
    [[ $actual =~ ^($expected)$ ]]
}
check_job 1s "0 3 3 0"
check_job 1h "3 0 0 1|0 3 3 0"
