#!/bin/bash
# The program creates a file in a setgid directory of the group 3000, and moves it out. A rename keeps its group.
# Needs root. The user is no member of that group. CONTROL=1 uses the group 2000, of which the user is one.
# shellcheck disable=SC1091,SC2154,SC2034
source "$(dirname "$0")/../../common/common.sh"
source "$common_directory/shell_commands.sh"
chmod 755 "$work_directory"
group=3000
[ -z "${CONTROL:-}" ] || group=2000
install -d -o 1001 -g 100 -m 755 "$work_directory/launch"
cd "$work_directory/launch" || exit 2
install -d -o 1001 -g $group -m 2755 delivery
install -o 1001 -g $group -m 640 /dev/null delivery/old
setpriv --reuid 1001 --regid 100 --groups 2000 env HOME="$work_directory" timeout -s KILL 60 "$respare" run --ranks 1 \
    --checkpoint-interval never -- "$model" 'echo > delivery/new; mv delivery/new new' < /dev/null 2> ../stderr ||
    { tail -n 1 ../stderr; exit 2; }
variant=group
check_value "$(stat -c %g new)" "$group"
exit $((failure_count > 0))
