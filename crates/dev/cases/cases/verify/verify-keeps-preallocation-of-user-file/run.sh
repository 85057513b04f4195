#!/bin/bash
# `respare verify` must undo a posix_fallocate of the user's temporary file. CONTROL=1 uses ftruncate.
# shellcheck disable=SC1091,SC2154
source "$(dirname "$0")/../../common/common.sh"
compile_c
export TMPDIR=$work_directory/scratch
mkdir "$TMPDIR" "$work_directory/case" && cd "$work_directory/case" || exit 2
echo 0123456789 > "$TMPDIR/table"
timeout -s KILL 50 "$respare" verify --method kill --restores 1 -- "$model" "$TMPDIR/table" < /dev/null > ../report 2>&1 || exit 2
length=$(stat -c %s "$TMPDIR/table")
[ "$length" = 11 ] || { echo "WRONG: table has $length bytes, expected 11"; exit 1; }
