#!/bin/bash
# Hosts without a shared file system. A spare that lacks the workers' working directory must leave before it gets a
# rank. CONTROL=1 creates that directory beside the spare's own, and the spare must then take a rank over. Needs root.
source "$(dirname "$0")/../../common/common.sh"
source "$common_directory/job_events.sh"
mpicc.openmpi -O1 -w -I"$common_directory" "$case_directory/model.c" -o "$model"
cd "$work_directory" && mkdir host && (umask 077 && echo "the secret of this case" > secret)
close_gate 10
first_port=$((20000 + $$ % 2500 * 4))

# start_agent INDEX DIRECTORY...: the agent's host has only these directories, and it starts in the first.
start_agent() {
    # shellcheck disable=SC2016
    unshare --mount sh -c 'mount -t tmpfs tmpfs host && cd host && mkdir $1 && cd "$2" && shift 2 && exec "$@"' sh "${*:2}" "$2" \
        "$respare" agent --ranks 2 --parity 1 --spares 0 --seeds "127.0.0.1:$first_port" --listen "127.0.0.1:$((first_port + $1))" \
        --bind none --secret-file "$work_directory/secret" --events "$work_directory/events" --checkpoint-interval 200ms \
        -- "$model" < /dev/null > "log-$1" 2>&1 &
    pids[$1]=$!
}

for index in 0 1 2; do start_agent "$index" launch; done
wait_until has_event_count events epoch_saved 2
start_agent 3 other ${CONTROL:+launch}
wait_until has_event_count events node_started 4
[ -n "${CONTROL:-}" ] || timeout 10 tail --pid="${pids[3]}" --sleep-interval=0.1 -f /dev/null || true
kill -KILL "$(get_rank_node events 1 pid)"
wait_until has_event_count events recovery_completed 1
open_gates
spare_status=0
wait "${pids[3]}" || spare_status=$?
wait
tail -n 1 log-3
recovery_count=$(grep -c recovery_started events)
echo "expected 1 recovery and success; got recovery_count=$recovery_count spare_status=$spare_status"
grep -q '"job_finished","status":"succeeded"' events && [ "$recovery_count" = 1 ] || exit 1
if [ -n "${CONTROL:-}" ]; then [ "$spare_status" = 0 ]; else [ "$spare_status" = 2 ] && grep -q "host/launch" log-3; fi
