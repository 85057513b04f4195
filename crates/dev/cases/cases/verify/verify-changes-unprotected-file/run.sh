#!/bin/bash
# `verify --method kill` must not change the user's file in an --unprotected-directory, to which the program appends.
# With CONTROL=1 the file is in the launch directory.
source "$(dirname "$0")/../../common/common.sh"
compile_c
scratch_directory=$work_directory/scratch
mkdir "$scratch_directory" "$work_directory/case" && cd "$work_directory/case"
path=$scratch_directory/history.txt
[ -z "${CONTROL:-}" ] || path=history.txt
expected='result of an earlier job'
echo "$expected" > "$path"
status=0
timeout -s KILL 50 "$respare" verify --method kill --restores 1 --unprotected-directory "$scratch_directory" -- "$model" "$path" \
    < /dev/null > ../report 2>&1 || status=$?
tail -n 5 ../report
if [ "$(cat "$path")" != "$expected" ]; then
    echo "WRONG: verify changed history.txt: line_count=$(wc -l < "$path"), expected 1"
    exit 1
fi
[ "$status" = 0 ] || { echo "INVALID CASE: verify exited with $status"; exit 2; }
