#!/bin/bash
# The user edits a temporary file that a run of `respare verify` has opened with O_RDWR, but never writes. The edit must
# stay. With CONTROL=1 it precedes `verify`.
source "$(dirname "$0")/../../common/common.sh"
source "$common_directory/job_events.sh"
mpicc.openmpi -O1 -o "$model" "$common_directory/file_operations.c"
export TMPDIR=$work_directory/scratch
mkdir "$TMPDIR" "$work_directory/case" && cd "$work_directory/case"
path=$TMPDIR/table
echo 0123456789 > "$path"
edit_file() { sed -i s/01234/edit/ "$path"; }
[ -z "${CONTROL:-}" ] || edit_file
printf '0 open 1 %s +\n0 close 1\n0 mkdir %s\nawait 1\nwait 100\n' "$path" "$TMPDIR/ready" > operations
touch ../release
timeout -s KILL 50 "$respare" verify --method kill --restores 1 -- "$model" operations ../release < /dev/null > ../report 2>&1 &
wait_until test -d "$TMPDIR/ready"
[ -n "${CONTROL:-}" ] || edit_file
truncate -s 1 ../release
wait $! || true
[ "$(cat "$path")" = edit56789 ] || { echo "WRONG: table has '$(cat "$path")'"; exit 1; }
