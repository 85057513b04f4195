#!/bin/bash
# dmtcp/dmtcp#1103, #1228: libc maps nscd's cache. Needs root; NSCD names the daemon, which runs in a private mount namespace.
if [ -z "${HAS_PRIVATE_MOUNTS:-}" ]; then HAS_PRIVATE_MOUNTS=1 exec unshare --mount "$0" "$@"; fi
. "$(dirname "$0")/../../common/common.sh"
compile_c
mount -t tmpfs tmpfs /run
mount -t tmpfs tmpfs /var/cache
mkdir /run/nscd /var/cache/nscd
for persistence in yes no; do
    for database in passwd hosts; do
        printf '%s %s %s\n' enable-cache $database yes shared $database yes persistent $database $persistence
    done > "$work_directory/nscd.conf"
    "${NSCD:-nscd}" --foreground --config-file "$work_directory/nscd.conf" &
    daemon_pid=$!
    sleep 1
    compare_runs persistent-$persistence --separate-output --timeout 30 --command "$model" every-step
    if [ $persistence = yes ]; then
        # A new modification time stands for the cache of a spare host, which is another file.
        events=$work_directory/other-cache-at-restore/protected.events.jsonl
        (for _ in $(seq 200); do [ "$(grep -sc epoch_saved "$events")" -ge 3 ] 2>/dev/null && break; sleep 0.1; done
         touch /var/cache/nscd/*) &
        compare_runs other-cache-at-restore --kill-delay 2 --separate-output --timeout 30 --kill-steps 1 --command "$model" every-step
        wait $!
        (while touch /var/cache/nscd/*; do sleep 0.2; done) &
        touch_pid=$!
        compare_runs changing-cache --separate-output --timeout 30 --command "$model" every-step
        kill $touch_pid
    fi
    kill $daemon_pid
    wait $daemon_pid || true
done
exit "$((failure_count > 0))"
