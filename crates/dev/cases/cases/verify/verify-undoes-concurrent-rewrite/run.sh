#!/bin/bash
# Another process appends to a temporary file that a run of respare verify has rewritten. Its line must stay. With CONTROL=1
# the append precedes verify.
# shellcheck disable=SC1091,SC2154
source "$(dirname "$0")/../../common/common.sh"
source "$common_directory/job_events.sh"
mpicc.openmpi -O1 -o "$model" "$common_directory/file_operations.c"
export TMPDIR=$work_directory/scratch
mkdir "$TMPDIR" "$work_directory/case" && cd "$work_directory/case"
path=$TMPDIR/table
echo original > "$path"
[ -z "${CONTROL:-}" ] || echo foreign >> "$path"
printf "0 put %s wt 0 5 1\n0 mkdir %s\nawait 1\nwait 100\n" "$path" "$TMPDIR/ready" > operations
touch ../release
timeout -s KILL 50 "$respare" verify --method kill --restores 1 -- "$model" operations ../release < /dev/null > ../report 2>&1 &
wait_until test -d "$TMPDIR/ready"
[ -n "${CONTROL:-}" ] || echo foreign >> "$path"
truncate -s 1 ../release
wait $! || true
grep -q foreign "$path" || { echo "THE FOREIGN LINE IS UNDONE: $(cat "$path")"; exit 1; }
