#!/bin/bash
# respare_protect must accept the empty array a(5:3). CONTROL=1 passes the empty array a(5:4).
source "$(dirname "$0")/../../common/common.sh"
compile_fortran
mkdir "$work_directory/launch" && cd "$work_directory/launch"
upper_bound=3
[ -z "${CONTROL:-}" ] || upper_bound=4
for snapshot in image regions; do
    actual=$(timeout -s INT 30 "$respare" run --ranks 1 --snapshot $snapshot -- "$model" $upper_bound < /dev/null 2> ../stderr | xargs)
    echo "$snapshot: expected allocatable=0 section=0; got $actual"
    [ "$actual" = "allocatable=0 section=0" ] || failure_count=$((failure_count + 1))
done
exit $((failure_count > 0))
