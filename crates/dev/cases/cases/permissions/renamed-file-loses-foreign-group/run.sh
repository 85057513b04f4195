#!/bin/bash
# Needs root. The program renames two files of mode 640, and appends to one of them. A rename keeps their group.
# The user is no member of the group 3000. CONTROL=1 uses the group 2000, of which the user is one.
# shellcheck disable=SC1091,SC2154,SC2034
source "$(dirname "$0")/../../common/common.sh"
source "$common_directory/shell_commands.sh"
chmod 755 "$work_directory"
group=3000
[ -z "${CONTROL:-}" ] || group=2000
install -d -o 1001 -g 100 -m 755 "$work_directory/launch"
cd "$work_directory/launch" || exit 2
for name in summary history; do install -o 1001 -g $group -m 640 /dev/null $name; done
setpriv --reuid 1001 --regid 100 --groups 2000 env HOME="$work_directory" timeout -s KILL 60 "$respare" run --ranks 1 -- "$model" \
    'mv summary summary.old; echo CONFIDENTIAL >> history; mv history history.old' < /dev/null 2> ../stderr || { tail -n 1 ../stderr; exit 2; }
variant="groups of the renamed files"
check_value "$(stat -c %g:%a summary.old history.old | xargs)" "$group:640 $group:640"
exit $((failure_count > 0))
