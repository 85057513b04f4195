#!/bin/bash
# An unmodified program maps an input privately, and releases its pages with MADV_DONTNEED after each use. The program removes the
# mapped input, or the user changes its mode. The worker is killed. CONTROL=1 kills no node.
source "$(dirname "$0")/../../common/common.sh"
source "$common_directory/job_events.sh"
mpicc.openmpi -O1 "$case_directory/model.c" -o "$model"

# check_variant removed|changed-mode
check_variant() {
    local directory=$work_directory/$1 status=0
    local events=$directory/events.jsonl
    mkdir -p "$directory/launch" && cd "$directory/launch"
    head -c 1048576 /dev/zero | tr '\0' '\1' > input
    timeout 50 "$respare" run --ranks 1 --parity 1 --spares 1 --checkpoint-interval 200ms --events "$events" \
        -- "$model" "$directory/release" "$1" > "$directory/stdout" 2> "$directory/stderr" &
    # The line appears once a saved epoch holds the mapping.
    wait_until grep -qs mapped "$directory/stdout"
    [ "$1" = removed ] || chmod 640 input
    wait_until has_event_count "$events" epoch_saved $(($(grep -c epoch_saved "$events") + 2))
    if [ -z "${CONTROL:-}" ]; then
        kill_together "-$(get_rank_node "$events" 0 pid)"
        wait_until grep -qE 'recovery_completed|job_finished' "$events"
    fi
    touch "$directory/release"
    wait $! || status=$?
    local expected="0 sum=1048576" actual
    actual="$status $(grep sum= "$directory/stdout" || true)"
    echo "$1: expected status and output: $expected; got: $actual"
    [ "$actual" = "$expected" ] || failure_count=$((failure_count + 1))
}

check_variant removed
check_variant changed-mode
exit $((failure_count > 0))
