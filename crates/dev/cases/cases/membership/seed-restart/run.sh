#!/bin/bash
# The only seed is killed and restarted after the voters are chosen and before the job starts.
# The fault is a race, so the case repeats it.
. "$(dirname "$0")/../../common/common.sh"
start_agent() {
    "$build_directory/respare" agent --ranks 8 --spares 0 --unrecoverable-timeout 10s --seeds "127.0.0.1:$base_port" \
        --listen "127.0.0.1:$((base_port + $1))" --secret-file secret \
        -- "$build_directory/respare-ocean" --state-size 16KiB --steps 200 >> stdout 2>> "stderr-$1" &
    pids[$1]=$!
}
for attempt in 0 1 2; do
    mkdir "$work_directory/$attempt" && cd "$work_directory/$attempt"
    base_port=$((17000 + 10 * attempt))
    (umask 077 && head -c 32 /dev/urandom | base64 > secret)
    for index in {0..8}; do start_agent "$index"; sleep 0.06; done
    sleep 0.5
    kill -STOP "${pids[1]}" # Delays the start, which widens the window from milliseconds to 2 s.
    start_agent 9; sleep 0.6
    kill -KILL "${pids[0]}"; wait "${pids[0]}" 2> /dev/null || true
    kill -CONT "${pids[1]}"
    start_agent 0
    wait
    digest_count=$(grep -c digest stdout || true)
    echo "attempt $attempt: digest_count=$digest_count expected=1"
    [ "$digest_count" = 1 ] || failure_count=$((failure_count + 1))
done
exit $((failure_count > 0))
