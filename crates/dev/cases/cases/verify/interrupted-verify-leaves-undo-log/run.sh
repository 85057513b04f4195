#!/bin/bash
# A signal to `respare verify` must not leave its run's undo log in $TMPDIR. With CONTROL=1 the run completes.
source "$(dirname "$0")/../../common/common.sh"
source "$common_directory/job_events.sh"
mpicc.openmpi -O1 -o "$model" "$common_directory/file_operations.c"
export TMPDIR=$work_directory/scratch
mkdir "$TMPDIR" "$work_directory/case" && cd "$work_directory/case"
printf '0 put %s wc 0 10 1\nawait 1\n' "$TMPDIR/data" > operations
touch ../release
"$respare" verify --method kill --restores 1 -- "$model" operations ../release < /dev/null > ../report 2>&1 &
wait_until test -s "$TMPDIR/data"
if [ -n "${CONTROL:-}" ]; then truncate -s 1 ../release; else kill $!; fi
wait $! || true
logs=$(find "$TMPDIR" -maxdepth 1 -name '.respare-undo-*')
[ -z "$logs" ] || { echo "WRONG: $logs remains"; exit 1; }
