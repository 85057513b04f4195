#!/bin/bash
# Under respare verify --no-stage-relative-paths, a signal must not interrupt an open that waits for the copy of another
# process's file. A lease holds that copy. CONTROL=1 sends no signal.
# shellcheck disable=SC1091,SC2154
source "$(dirname "$0")/../../common/common.sh"
mpicc.mpich -O1 -D_GNU_SOURCE -I"$common_directory" -o "$model" "$case_directory/model.c"
mkdir "$work_directory/launch"
cd "$work_directory/launch" || exit 2
echo text > ../leased
timeout -s KILL 40 "$respare" verify --method kill --restores 1 --no-stage-relative-paths -- "$model" "$work_directory/leased" \
    < /dev/null > ../report 2>&1 || true
tail ../report
if grep "Interrupted system call" ../report; then exit 1; fi
grep -q "^OK" ../report || exit 2
