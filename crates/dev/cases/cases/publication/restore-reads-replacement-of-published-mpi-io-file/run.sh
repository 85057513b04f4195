#!/bin/bash
# The program reads a file with MPI-IO that it has written earlier. The user replaces that file, and the node dies. The restored
# handle must keep the old content, or the job must stop. With CONTROL=1 the user replaces nothing, and the node does not die.
# shellcheck disable=SC1091,SC2154
source "$(dirname "$0")/../../common/common.sh"
source "$common_directory/job_events.sh"
mpicc.openmpi -O1 -I"$common_directory" "$case_directory/model.c" -o "$model"
event_log=$work_directory/events.jsonl

# run_job LAUNCHER...
run_job() {
    cd "$(mktemp -d "$work_directory/launch.XXXX")" || exit 2
    timeout -k 5 100 "$@" "$model" "$PWD.release" "$PWD.published" < /dev/null > "$PWD.stdout" 2> "$PWD.stderr" &
    # The stdout of an epoch follows all of its files.
    wait_until grep -qs written "$PWD.stdout"
    touch "$PWD.published"
    wait_until grep -qs 'await 1' "$PWD.stdout"
    # The node is paused first, so that no epoch falls between the user's change and its death.
    local agent_pid=
    if [[ -e $event_log && -z ${CONTROL:-} ]]; then
        wait_until has_event_count "$event_log" epoch_saved 1
        agent_pid=$(get_rank_node "$event_log" 0 pid)
        kill -STOP -- "-$agent_pid"
    fi
    [ -n "${CONTROL:-}" ] || { echo NEW > replacement && mv replacement weights; }
    [ -z "$agent_pid" ] || kill -KILL -- "-$agent_pid"
    echo > "$PWD.release"
    wait $! && echo status=0 || echo "status=$?"
    grep read= "$PWD.stdout" || true
}

expected=$(run_job "${mpiexec[@]}" -n 1 | xargs)
[[ -n ${CONTROL:-} || $expected = "status=0 read=old" ]] || { echo "INVALID CASE: mpiexec gave $expected"; exit 2; }
actual=$(run_job "$respare" run --ranks 1 --spares 1 --events "$event_log" --failure-timeout 20s --checkpoint-interval 500ms -- | xargs)
printf 'expected %s\ngot      %s\n' "$expected" "$actual"
[[ $expected = status=0* && $actual = status=* ]] || exit 2
[[ $actual != "$expected" && $actual != status=[12] ]] || exit 0
[ "$actual" != "status=0 read=oEW" ] || echo "WRONG: one handle has read two files"
grep -h 'respare:' "$work_directory"/launch.*.stderr | tail -n 1
exit 1
