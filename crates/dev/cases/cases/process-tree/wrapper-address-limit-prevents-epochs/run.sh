#!/bin/bash
# A wrapper sets `ulimit -v` to over 7 times the state, so a snapshot fits. CONTROL=1 sets the same limit before `respare run`.
# shellcheck disable=SC1091,SC2154
. "$(dirname "$0")/../../common/common.sh"
cc -O1 -I"$include_directory" "$common_directory/growing_state.c" -o "$model" "${link_options[@]}"
state_mib=128 limit_kib=1000000 epoch_count=3 timeout_seconds=90
mkdir "$work_directory/launch"
cd "$work_directory/launch"
touch ../events.jsonl ../stderr
(
    [ -z "${CONTROL:-}" ] || ulimit -v $limit_kib
    exec "$respare" run --ranks 1 --parity 1 --spares 0 --checkpoint-interval 300ms --failure-timeout 10s \
        --events ../events.jsonl -- sh -c "ulimit -v $limit_kib; exec $model $state_mib $state_mib 100000"
) < /dev/null > /dev/null 2> ../stderr &
job_pid=$!

status=2
while [ $status = 2 ] && [ $SECONDS -lt $timeout_seconds ]; do
    sleep 0.1
    if grep -m 1 'raise .ulimit -v' ../stderr; then
        echo "UNPROTECTED: an epoch of state_mib=$state_mib is refused for the wrapper's limit_kib=$limit_kib"
        status=1
    elif [ "$(grep -c '"event":"epoch_saved"' ../events.jsonl)" -ge $epoch_count ]; then
        echo RIGHT
        status=0
    fi
done
kill -INT $job_pid 2> /dev/null || true
wait $job_pid || true
[ $status != 2 ] || cat ../stderr
exit $status
