#!/bin/bash
# Needs root. respare runs in a user namespace that maps only the user and the primary group, as an unprivileged container
# does. The program appends to its own file, which has a supplementary group. CONTROL=1 gives it the primary group.
source "$(dirname "$0")/../../common/common.sh"
source "$common_directory/shell_commands.sh"
chmod 755 "$work_directory"

# run_as_user COMMAND...: uid 1001 has the primary group 100, and also the group 2000.
run_as_user() { setpriv --reuid 1001 --regid 100 --groups 2000 env HOME="$work_directory" "$@" < /dev/null; }

group=2000
[ -z "${CONTROL:-}" ] || group=100
install -d -o 1001 -g 100 "$work_directory/launch" && cd "$work_directory/launch"
install -o 1001 -g $group -m 664 /dev/null history
run_as_user unshare --user --map-current-user sh -c 'echo plain >> history' || exit 2
status=0
run_as_user unshare --user --map-current-user timeout -s KILL 60 "$respare" run --ranks 1 -- "$model" \
    'echo protected >> history || true' 2> ../stderr || status=$?
variant=group-$group
check_value "status $status, lines $(xargs < history), group $(stat -c %g history)" "status 0, lines plain protected, group $group"
grep history ../stderr || true
exit $((failure_count > 0))
