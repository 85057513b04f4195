#!/bin/bash
# The program writes output/history with MPI-IO. The user points the link `output` at another directory, and the node dies. The
# restored program must keep writing its own file. With CONTROL=1 the node does not die.
# shellcheck disable=SC1091,SC2154
source "$(dirname "$0")/../../common/common.sh"
source "$common_directory/job_events.sh"
mpicc.openmpi -O1 -I"$common_directory" "$case_directory/model.c" -o "$model"
event_log=$work_directory/events.jsonl

# run_job LAUNCHER...
run_job() {
    cd "$(mktemp -d "$work_directory/launch.XXXX")" || exit 2
    mkdir first second && ln -s first output && echo other > second/history
    timeout -k 5 100 "$@" "$model" "$PWD.release" < /dev/null > "$PWD.stdout" 2> "$PWD.stderr" &
    # The stdout of an epoch follows all of its files.
    wait_until grep -qs 'await 1' "$PWD.stdout"
    # The node is paused first, so that no epoch falls between the user's change and its death.
    local agent_pid=
    if [[ -e $event_log && -z ${CONTROL:-} ]]; then
        wait_until has_event_count "$event_log" epoch_saved 1
        agent_pid=$(get_rank_node "$event_log" 0 pid)
        kill -STOP -- "-$agent_pid"
    fi
    ln -sfn second output
    [ -z "$agent_pid" ] || kill -KILL -- "-$agent_pid"
    echo > "$PWD.release"
    wait $! && echo status=0 || echo "status=$?"
    echo "first=$(cat first/history) second=$(cat second/history)"
}

expected=$(run_job "${mpiexec[@]}" -n 1 | xargs)
[[ -n ${CONTROL:-} || $expected = "status=0 first=12 second=other" ]] || { echo "INVALID CASE: mpiexec gave $expected"; exit 2; }
actual=$(run_job "$respare" run --ranks 1 --spares 1 --events "$event_log" --failure-timeout 20s --checkpoint-interval 500ms -- | xargs)
printf 'expected %s\ngot      %s\n' "$expected" "$actual"
[[ $expected = status=0* && $actual = status=* ]] || exit 2
[[ $actual != "$expected" ]] || exit 0
[ "$actual" != "status=0 first=1 second=o2her" ] || echo "WRONG: the job has written to the other experiment's file"
grep -h 'respare:' "$work_directory"/launch.*.stderr | tail -n 1
exit 1
