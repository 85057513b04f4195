#!/bin/bash
# A worker dies while a saved epoch is published, and `respare run` gets a signal during the recovery. The logs must
# have one line for each published file. CONTROL=1 kills the worker after that publication.
# With --step-timeout, no cut is forced between the creation of a file and its line.
# shellcheck disable=SC1091,SC2154
source "$(dirname "$0")/../../common/common.sh"
source "$common_directory/job_events.sh"
compile_c

for variant in 0,INT 1,INT 0,HUP; do
    mkdir -p "$work_directory/$variant/launch" && cd "$work_directory/$variant/launch"
    timeout --foreground -s KILL 100 "$respare" run --ranks 2 --parity 1 --spares 1 --checkpoint-interval 1s \
        --step-timeout 100s --events ../events -- "$model" < /dev/null > ../stdout 2> ../stderr &
    wait_until has_event_count ../events rank_started 2
    agent_pid=$(get_rank_node ../events "${variant%,*}" pid)
    for _ in $(seq 15000); do [ ! -e field.0.0 ] || break; sleep 0.002; done
    [ -z "${CONTROL:-}" ] || wait_until grep -qs 'field.1.999' .respare/*/stdout/rank-1.log
    [ -z "${CONTROL:-}" ] || wait_until grep -qs 'field.0.999' .respare/*/stdout/rank-0.log
    kill -KILL "$agent_pid"
    for _ in $(seq 5000); do ! grep -q '"recovery_started"' ../events || break; sleep 0.002; done
    kill "-${variant#*,}" $!
    wait $! || echo "$variant: status=$?"

    find . -maxdepth 1 -name 'field.*' -printf '%f\n' | sort > ../expected
    find . -name 'rank-[01].log' -exec cat {} + | sort > ../actual
    [ -s ../expected ] || { echo "INVALID CASE: no file is published"; cat ../stderr; exit 2; }
    cmp -s ../expected ../actual && continue
    echo "STDOUT OF A SAVED EPOCH IS LOST: expected $(wc -l < ../expected) lines in the logs, got $(wc -l < ../actual)"
    failure_count=$((failure_count + 1))
done
[ "$failure_count" = 0 ]
