#!/bin/bash
# Another process overwrites a part of a temporary file while a run of `respare verify` updates another part. Only the
# run's write must be undone. With CONTROL=1 the other write precedes `verify`.
source "$(dirname "$0")/../../common/common.sh"
source "$common_directory/job_events.sh"
mpicc.openmpi -O1 -o "$model" "$common_directory/file_operations.c"
export TMPDIR=$work_directory/scratch
mkdir "$TMPDIR" "$work_directory/case" && cd "$work_directory/case"
path=$TMPDIR/table
echo 0123456789 > "$path"
edit_file() { printf XXXXX 1<> "$path"; }
[ -z "${CONTROL:-}" ] || edit_file
printf '0 put %s + 5 5 1\n0 mkdir %s\nawait 1\nwait 100\n' "$path" "$TMPDIR/ready" > operations
touch ../release
timeout -s KILL 50 "$respare" verify --method kill --restores 1 -- "$model" operations ../release < /dev/null > ../report 2>&1 &
wait_until test -d "$TMPDIR/ready"
[ -n "${CONTROL:-}" ] || edit_file
truncate -s 1 ../release
wait $! || true
[ "$(cat "$path")" = XXXXX56789 ] || { echo "WRONG: table has '$(cat "$path")'"; exit 1; }
