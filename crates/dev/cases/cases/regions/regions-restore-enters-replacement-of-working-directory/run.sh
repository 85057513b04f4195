#!/bin/bash
# With regions, the initialization changes into a directory. The user renames it and prepares another experiment under its old
# name, and the node dies. The repeated initialization must enter the renamed directory. With CONTROL=1 the node does not die.
# shellcheck disable=SC1091,SC2154
source "$(dirname "$0")/../../common/common.sh"
source "$common_directory/job_events.sh"
compile_c
for variant in existing created; do
    cd "$(mktemp -d "$work_directory/launch.XXXX")" || exit 2
    [ $variant = created ] || mkdir experiment
    close_gate 5
    timeout -k 5 100 "$respare" run --ranks 1 --spares 1 --events "$PWD.events" --failure-timeout 20s \
        --checkpoint-interval 500ms -- "$model" < /dev/null > "$PWD.stdout" 2> "$PWD.stderr" &
    # The stdout of an epoch follows all of its files.
    wait_until grep -qs 'step 4' "$PWD.stdout"
    agent_pid=$(get_rank_node "$PWD.events" 0 pid)
    [ -n "${CONTROL:-}" ] || kill -STOP -- "-$agent_pid"
    mv experiment experiment.1
    mkdir experiment
    echo other > experiment/result
    [ -n "${CONTROL:-}" ] || kill -KILL -- "-$agent_pid"
    open_gates
    status=0
    wait $! || status=$?
    actual="status=$status $(grep -rH . experiment* | LC_ALL=C sort | xargs)"
    if [ "$actual" = "status=0 experiment.1/result:first experiment.1/settings:first experiment/result:other" ]; then
        echo "$variant: RIGHT"
    else
        echo "$variant: WRONG: $actual; $(tail -n 1 "$PWD.stderr")"
        failure_count=$((failure_count + 1))
    fi
done
[ "$failure_count" = 0 ]
