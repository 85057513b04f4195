#!/bin/bash
# Another process appends to a temporary file to which a run of `respare verify` has appended too. Its line must stay,
# and the run's must not. With CONTROL=1 it appends before `verify` starts.
source "$(dirname "$0")/../../common/common.sh"
source "$common_directory/job_events.sh"
mpicc.openmpi -O1 -o "$model" "$common_directory/file_operations.c"
export TMPDIR=$work_directory/scratch
mkdir "$TMPDIR" "$work_directory/case" && cd "$work_directory/case"
path=$TMPDIR/history.txt
echo original > "$path"
[ -z "${CONTROL:-}" ] || echo other >> "$path"
printf '0 put %s wa 0 10 1\nawait 1\nwait 100\n' "$path" > operations
touch ../release
timeout -s KILL 50 "$respare" verify --method kill --restores 1 -- "$model" operations ../release < /dev/null > ../report 2>&1 &
wait_until grep -q auatkkwyoh "$path"
[ -n "${CONTROL:-}" ] || echo other >> "$path"
truncate -s 1 ../release
wait $! || true
[ "$(xargs < "$path")" = "original other" ] || { echo "WRONG: history.txt has '$(xargs < "$path")'"; exit 1; }
