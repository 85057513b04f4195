#!/bin/bash
# Needs root. In a private network namespace, uid 65534 opens idle TCP connections to the ports of a job
# of root, and sends nothing. CONTROL=1 opens none.
# shellcheck source-path=SCRIPTDIR disable=SC2154
[ -n "${IS_IN_NAMESPACES:-}" ] ||
    IS_IN_NAMESPACES=1 exec unshare --net --pid --fork --mount-proc --kill-child bash -c 'bash "$@"; exit $?' bash "$0" "$@"
source "$(dirname "$0")/../../common/common.sh"
source "$common_directory/job_events.sh"
ip link set lo up
mpicc.openmpi -DSTEP_COUNT=500 -I"$common_directory" "$common_directory/result_writer.c" -o "$model"

list_ports() {
    if [ "$1" = agent ]; then
        grep -oP '"node_started".*"address":"[0-9.]+:\K[0-9]+' events.jsonl
    else
        rank_pid=$(grep -oPm 1 '"rank_started".*"pid":\K[0-9]+' events.jsonl)
        tr '\0' '\n' < "/proc/$rank_pid/environ" | grep -oP '^PMIX_SERVER_URI2=.*:\K[0-9]+'
    fi
}

# Each variant is PORT_KIND:CONNECTIONS_PER_PORT:OPEN_FILE_LIMIT_OF_THE_JOB.
for variant in ${VARIANTS:-pmix:1:4096 pmix:2100:4096 agent:1100:1024}; do
    IFS=: read -r port_kind connection_count open_file_limit <<< "$variant"
    mkdir -p "$work_directory/${variant//:/-}/case" && cd "$work_directory/${variant//:/-}" || exit 2
    close_gate 100
    (cd case && exec prlimit --nofile="$open_file_limit" timeout -s INT "${JOB_TIMEOUT:-40}" "$respare" run --ranks 2 --checkpoint-interval 300ms \
        --events ../events.jsonl -- "$model") < /dev/null > stdout 2> stderr &
    launcher_pid=$! client_pids=()
    wait_until has_event_count events.jsonl epoch_saved 2
    [ -z "${CONTROL:-}" ] || connection_count=0
    ports=$(list_ports "$port_kind") || exit 2
    for port in $ports; do
        prlimit --nofile=4096 setpriv --reuid 65534 --regid 65534 --clear-groups /usr/bin/python3 -Ic '
import signal, socket, sys
connections = [socket.socket() for _ in range(int(sys.argv[2]))]
for connection in connections:
    connection.connect_ex(("127.0.0.1", int(sys.argv[1])))
signal.pause()' "$port" "$connection_count" &
        client_pids+=($!)
    done
    open_gates
    exit_status=0
    wait $launcher_pid || exit_status=$?
    kill "${client_pids[@]}"
    actual="status $exit_status, $(grep -c recovery_started events.jsonl || true) rollbacks" expected="status 0, 0 rollbacks"
    echo "$variant: expected: $expected; got: $actual"
    [ "$actual" = "$expected" ] || { failure_count=$((failure_count + 1)); grep -v 'saved' stderr | tail -n 6; }
done
exit $((failure_count > 0))
