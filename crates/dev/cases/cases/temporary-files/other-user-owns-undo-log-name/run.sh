#!/bin/bash
# Needs root. In a private mount namespace, uid 1002 sees the name of the job's undo log in a shared $TMPDIR, and creates a
# directory of that name in /dev/shm. The program then writes its first file there. CONTROL=1 creates another name.
[ -n "${IS_IN_NAMESPACE:-}" ] || IS_IN_NAMESPACE=1 exec unshare --mount bash "$0" "$@"
source "$(dirname "$0")/../../common/common.sh"
source "$common_directory/shell_commands.sh"
chmod 755 "$work_directory"
install -d -o 1001 "$work_directory"/{launch,log} && cd "$work_directory/launch"
install -d -m 1777 ../temporary
mount -t tmpfs -o mode=1777 tmpfs /dev/shm
run_as_user() { setpriv --reuid "$1" --regid "$1" --clear-groups env HOME="$work_directory" TMPDIR="$work_directory/temporary" "${@:2}"; }

run_as_user 1001 timeout -s KILL 60 "$respare" run --ranks 1 --checkpoint-interval 200ms --events ../log/events.jsonl -- "$model" \
    'echo first > $TMPDIR/first' 'test -e /dev/shm/gate' 'echo second > /dev/shm/second || exit 2' < /dev/null 2> ../stderr &
launcher_pid=$!
wait_until test -e ../temporary/first
name=$(run_as_user 1002 ls -A ../temporary | grep respare) || name=unused
run_as_user 1002 mkdir "/dev/shm/$name${CONTROL:+-other}" || true
touch /dev/shm/gate
status=0
wait $launcher_pid || status=$?
variant=$name
check_value "status $status, $(cat /dev/shm/second 2>&1)" "status 0, second"
grep -m 2 'another user\|cannot' ../stderr || true
exit $((failure_count > 0))
