#!/bin/bash
# Under `respare verify`, a program creates a file in each of two private temporary directories of the user, and then removes
# them. Both must return with mode 700. CONTROL=1 creates no file.
# shellcheck disable=SC1091,SC2154
source "$(dirname "$0")/../../common/common.sh"
source "$common_directory/verify_shell_command.sh"
umask 022
mkdir -m 700 empty private
echo value > private/table
command="rm -rf empty private"
[ -n "${CONTROL:-}" ] || command="touch empty/new private/new; $command"
verify_shell_command "$command"
for name in empty private; do
    mode=$(stat -c %a "$name" 2> /dev/null || echo absent)
    [ "$mode" != 700 ] || continue
    echo "WRONG: after verify, the directory $name is $mode, expected mode 700"
    failure_count=$((failure_count + 1))
done
compare_content private/table value
exit $((failure_count > 0))
