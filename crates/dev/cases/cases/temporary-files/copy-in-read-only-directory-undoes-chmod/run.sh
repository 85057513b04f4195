#!/bin/bash
# Rank 1 makes a read-only directory writable while the agent of rank 0 copies a file in it, for which that has added the same
# permission. A preloaded library pauses the agent there. The directory must stay writable. With CONTROL=1 the copy comes first.
# shellcheck disable=SC1091,SC2154,SC2034
source "$(dirname "$0")/../../common/common.sh"
source "$common_directory/shell_commands.sh"
mpicc.openmpi -O1 -I"$common_directory" "$case_directory/model.c" -o "$model"
cc -O1 -D_GNU_SOURCE -shared -fPIC "$case_directory/pause_chmod.c" -o "$work_directory/pause_chmod.so"
chmod 755 "$work_directory"
install -d -o 1001 -g 100 "$work_directory"/{launch,launch/data,flags}
cd "$work_directory/launch" || exit 2
install -o 1001 -g 100 -m 644 /dev/null data/file
setpriv --reuid 1001 --regid 100 --clear-groups env HOME="$work_directory" LD_PRELOAD="$work_directory/pause_chmod.so" \
    FLAG_DIRECTORY="$work_directory/flags" timeout -s KILL 60 "$respare" run --ranks 2 --checkpoint-interval never \
    --failure-timeout 20s --unprotected-directory "$work_directory/flags" -- "$model" < /dev/null 2> ../stderr ||
    { tail -n 1 ../stderr; exit 2; }
variant=mode
check_value "$(stat -c %a data)" 755
[ "$failure_count" = 0 ]
