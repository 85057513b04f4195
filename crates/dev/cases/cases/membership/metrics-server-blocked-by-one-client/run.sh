#!/bin/bash
# Needs root. In a private network namespace, uid 65534 connects to `respare metrics --listen`, and then scrapes it.
# "incomplete-body" announces a request body that it never sends; "idle-connections" opens and closes 600 connections.
# CONTROL=1 only scrapes.
[ -n "${IS_IN_NAMESPACES:-}" ] ||
    IS_IN_NAMESPACES=1 exec unshare --net --pid --fork --mount-proc --kill-child bash -c 'bash "$@"; exit $?' bash "$0" "$@"
source "$(dirname "$0")/../../common/common.sh"
source "$common_directory/job_events.sh"
ip link set lo up
cd "$work_directory"
variants="incomplete-body idle-connections" port=9400
[ -z "${CONTROL:-}" ] || variants=none
for variant in $variants; do
    port=$((port + 1))
    prlimit --nofile=1024 "$respare" metrics --listen $port 2> "$variant.stderr" &
    server_pid=$!
    wait_until grep -q "serving metrics" "$variant.stderr"
    actual=$(setpriv --reuid 65534 --regid 65534 --clear-groups /usr/bin/python3 -Ic "$(< "$case_directory/client.py")" $port "$variant")
    echo "$variant: expected HTTP 200; got $actual"
    [ "$actual" = "HTTP 200" ] || failure_count=$((failure_count + 1))
    kill $server_pid 2> /dev/null || if wait $server_pid; then echo "the server has exited with status 0"; else tail -n 2 "$variant.stderr"; fi
done
exit $((failure_count > 0))
