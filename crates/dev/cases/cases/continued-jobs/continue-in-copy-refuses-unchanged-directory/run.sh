#!/bin/bash
# A chain writes its restart to RESTART/, which is an empty directory of the launch directory. The user copies the launch
# directory and then the output directory with `cp -r`, and changes nothing. The next job in the copy, which rotates that
# directory, must succeed. CONTROL=1 copies them with `cp -a`.
source "$(dirname "$0")/../../common/common.sh"
source "$common_directory/shell_commands.sh"
variant=copy
copy_option=-r; [ -z "${CONTROL:-}" ] || copy_option=-a
mkdir -p "$work_directory"/{original/launch/RESTART,copy}
cd "$work_directory/original/launch" || exit 2
check_job 'echo 10 > RESTART/restart; cat RESTART/restart' 10
[ "$failure_count" = 0 ] || exit 2
for name in launch output; do
    wait_for_clock_tick
    cp $copy_option "../$name" "$work_directory/copy"
done
cd "$work_directory/copy/launch" || exit 2
check_job 'mv RESTART RESTART.old && mkdir RESTART && cat RESTART.old/restart' 10
grep '^respare: error' ../stderr || true
[ "$failure_count" = 0 ]
