#!/bin/bash
# Needs root. In a group's directory with the sticky bit, the program tries to remove another user's old file, ignores
# the error, and writes its result. CONTROL=1 clears the sticky bit, so that the removal succeeds.
source "$(dirname "$0")/../../common/common.sh"
source "$common_directory/shell_commands.sh"
chmod 755 "$work_directory"

# run_as_user COMMAND...: uid 1001 has the primary group 100, and also the group 2000.
run_as_user() { setpriv --reuid 1001 --regid 100 --groups 2000 env HOME="$work_directory" "$@" < /dev/null; }

mode=3775 expected_names="old.log result"
[ -z "${CONTROL:-}" ] || mode=2775 expected_names=result
install -d -o 1002 -g 2000 -m $mode "$work_directory/launch" && cd "$work_directory/launch"
install -o 1002 -g 2000 -m 664 /dev/null old.log
status=0
run_as_user timeout -s KILL 60 "$respare" run --ranks 1 -- "$model" 'rm -f old.log; echo 42 > result' 2> ../stderr || status=$?
variant=mode-$mode
check_value "status $status, files $(ls | paste -sd ' ')" "status 0, files $expected_names"
[ $status = 0 ] || tail -n 1 ../stderr
exit $((failure_count > 0))
