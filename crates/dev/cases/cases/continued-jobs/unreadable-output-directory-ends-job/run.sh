#!/bin/bash
# Needs root. The program writes a file in another user's directory of mode 1733. CONTROL=1 gives that mode 1777.
source "$(dirname "$0")/../../common/common.sh"
source "$common_directory/shell_commands.sh"
chmod 755 "$work_directory"

# run_as_user COMMAND...: uid 1001 has the primary group 100, and also the group 2000.
run_as_user() { setpriv --reuid 1001 --regid 100 --groups 2000 env HOME="$work_directory" "$@" < /dev/null; }

mode=1733
[ -z "${CONTROL:-}" ] || mode=1777
install -d -o 1001 -g 100 "$work_directory/launch" && cd "$work_directory/launch"
install -d -o 1002 -g 3000 -m $mode incoming
status=0
run_as_user timeout -s KILL 60 "$respare" run --ranks 1 -- "$model" 'echo 42 > incoming/result' 2> ../stderr || status=$?
variant=mode-$mode
check_value "status $status, result $(cat incoming/result 2>&1)" "status 0, result 42"
[ $status = 0 ] || tail -n 1 ../stderr
exit $((failure_count > 0))
