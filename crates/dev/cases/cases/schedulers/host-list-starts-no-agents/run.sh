#!/bin/bash
# With a host file, each agent gets the script's settings through ssh, and unusable hosts are omitted or refused. Needs root.
# shellcheck disable=SC1091,SC2154
source "$(dirname "$0")/../../common/remote_hosts.sh"
source "$(dirname "$0")/../../common/common.sh"
source "$common_directory/job_events.sh"
mpicc.openmpi -O1 -DSTEP_COUNT=1 "$common_directory/stoppable_model.c" -o "$model"
start_hosts 6
mkdir "$work_directory/it's \$a (run)" && cd "$work_directory/it's \$a (run)"
printf '# rack 1\r\nn[0-4] slots=2\r\nn5:2\r\n' > hosts
touch "$host_directory/refusing-n4" "$host_directory/down-n5"
umask 027
ulimit -Ss 12345
# shellcheck disable=SC2016
script='[ "$RESPARE_RANK" != 0 ] || cat; echo "$RESPARE_RANK $SETTING $(umask) $(ulimit -s) $1" > "result.$RESPARE_RANK"; exec "$0" > /dev/null'
echo input | SETTING="a 'b'" respare run --host-file hosts --ranks 4 --parity 1 --events events -- \
    bash -c "$script" "$model" '; x' > stdout 2> stderr || expect_equal "status" "$? $(cat stderr)" 0
expect_equal "stdout" "$(cat stdout)" input
expect_equal "results" "$(cat result.*)" "$(printf "%s a 'b' 0027 12345 ; x\n" 0 1 2 3)"
expect_equal "omitted hosts" "$(grep -o 'omits n.' stderr | xargs)" "omits n4 omits n5"
expect_equal "layout" "$(grep -o 'on 4 nodes: 2 workers' stderr)" "on 4 nodes: 2 workers"

rm events
env --default-signal=INT respare run --hosts 'n[0-3]' --ranks 1 --parity 1 --events events -- "$model" endless 2> stderr &
wait_until has_event_count events rank_started 1
kill -INT $!
wait $! || status=$?
expect_equal "status after SIGINT" "${status:-0}" 130
wait_until has_no_process n{0..5}

run=(respare run --ranks 3 --ranks-per-node 1)
expect_refusal 'cannot resolve the host "n9"' "${run[@]}" --hosts 'n[0-3,9]' -- true
expect_refusal "n0 and 10.27.0.10 are the same host" "${run[@]}" --hosts 'n[0-3],10.27.0.10' -- true
expect_refusal "the list of answering hosts has 4 nodes" "${run[@]}" --hosts 'n[0-4]' -- true
expect_refusal "missing-rsh is not on PATH" "${run[@]}" --hosts 'n[0-4]' --remote-start missing-rsh -- true
seq -f n%g 0 3 > hosts
LSB_DJOB_HOSTFILE=hosts expect_refusal "this LSF job has 4 hosts" "${run[@]}" -- true
[ "$failure_count" = 0 ]
