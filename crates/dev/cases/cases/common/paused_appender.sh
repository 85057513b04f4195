# A job whose publishing node pauses while it appends to `log`. Source it after common.sh and job_events.sh.
# shellcheck shell=bash disable=SC2154
mpicc.openmpi -O1 -I"$common_directory" "$common_directory/paused_appender.c" -o "$model"

# pause_publisher [COMMAND...]: starts the job in the current directory, which has `log`, and sets launcher_pid and
# paused_pid. It runs COMMAND during the pause, and returns once a successor has published the line. The program ends at open_gates.
pause_publisher() {
    close_gate 1
    hold_publication log
    "$respare" run --ranks 1 --checkpoint-interval 300ms --failure-timeout 3s --events ../events.jsonl -- "$model" \
        < /dev/null 2> ../stderr &
    # shellcheck disable=SC2034
    launcher_pid=$!
    wait_for_held_publication
    paused_pid=$(get_rank_node ../events.jsonl 0 pid)
    [ -n "${CONTROL:-}" ] || { kill -STOP -- "-$paused_pid"; wait_until is_process_stopped "$paused_pid"; "$@"; }
    release_publication
    wait_until grep -q job_line log
}

is_process_stopped() { ! ps -L -o stat= -p "$1" | grep -qv '^T'; }
