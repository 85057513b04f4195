#!/bin/bash
# The program works in a directory that has existed before the job. The user renames it and prepares another experiment under its
# old name, and the node dies. The restored program must stay in its own directory. With CONTROL=1 the node
# does not die.
# shellcheck disable=SC1091,SC2154
source "$(dirname "$0")/../../common/common.sh"
source "$common_directory/job_events.sh"
mpicc.openmpi -O1 "$common_directory/file_operations.c" -o "$model"
operations=$work_directory/operations
printf '%s\n' '0 chdir experiment' 'await 1' '0 sh cat input > result' > "$operations"
event_log=$work_directory/events.jsonl

# run_job LAUNCHER...
run_job() {
    cd "$(mktemp -d "$work_directory/launch.XXXX")" || exit 2
    mkdir experiment && echo first > experiment/input
    timeout -k 5 100 "$@" "$model" "$operations" "$PWD.release" < /dev/null > "$PWD.stdout" 2> "$PWD.stderr" &
    # The stdout of an epoch follows all of its files.
    wait_until grep -qs 'await 1' "$PWD.stdout"
    # The node is paused first, so that no epoch falls between the user's change and its death.
    local agent_pid=
    if [[ -e $event_log && -z ${CONTROL:-} ]]; then
        wait_until has_event_count "$event_log" epoch_saved 1
        agent_pid=$(get_rank_node "$event_log" 0 pid)
        kill -STOP -- "-$agent_pid"
    fi
    mv experiment experiment.1
    mkdir experiment
    echo second > experiment/input
    echo other > experiment/result
    [ -z "$agent_pid" ] || kill -KILL -- "-$agent_pid"
    echo > "$PWD.release"
    wait $! && echo status=0 || echo "status=$?"
    grep -H . experiment*/result | LC_ALL=C sort
}

expected=$(run_job "${mpiexec[@]}" -n 1 | xargs)
[[ -n ${CONTROL:-} || $expected = "status=0 experiment.1/result:first experiment/result:other" ]] || { echo "INVALID CASE: mpiexec gave $expected"; exit 2; }
actual=$(run_job "$respare" run --ranks 1 --spares 1 --events "$event_log" --failure-timeout 20s --checkpoint-interval 500ms -- | xargs)
printf 'expected %s\ngot      %s\n' "$expected" "$actual"
[[ $expected = status=0* && $actual = status=* ]] || exit 2
[[ $actual != "$expected" ]] || exit 0
[ "$actual" != "status=0 experiment/result:second" ] || echo "WRONG: the restored program has used the new directory"
grep -h 'respare:' "$work_directory"/launch.*.stderr | tail -n 1
exit 1
