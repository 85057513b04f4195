#!/bin/bash
# The user makes a published file and a directory private while the job runs. CONTROL=1 does so after its end.
source "$(dirname "$0")/../../common/common.sh"
source "$common_directory/job_events.sh"
compile_c
umask 022

run_job() {
    timeout -s KILL 30 "$@" "$model" &
    wait_until test -s log.txt
    [ -n "${CONTROL:-}" ] || chmod go-rwx results log.txt
    wait $!
    echo "status=$?"
    [ -z "${CONTROL:-}" ] || chmod go-rwx results log.txt
    stat -c '%n=%a' results log.txt
}

compare_launchers modes run_job
exit $((failure_count > 0))
