#!/bin/bash
# Three jobs chain with `--output-directory --continue`. The third starts in a `cp -r` copy of the inputs, which has
# their content and new modification times. CONTROL=1 copies with `cp -a`.
source "$(dirname "$0")/../../common/common.sh"
compile_c
output_directory=$work_directory/output

run_job() {
    timeout -s KILL 30 "$respare" run --ranks 2 --output-directory "$output_directory" --continue -- "$model" \
        < /dev/null 2>> "$work_directory/stderr"
}

mkdir "$work_directory/case" && cd "$work_directory/case"
echo 0 > restart.txt
echo '# header' > history.txt
for _ in 1 2; do run_job || { echo "INVALID CASE: $(tail -n 3 "$work_directory/stderr")"; exit 2; }; done
copy_option=-r; [ -z "${CONTROL:-}" ] || copy_option=-a
cp "$copy_option" . ../copy && cd ../copy
status=0
run_job || status=$?
expected="status=0 restart_step=15 history_line_count=16"
actual="status=$status restart_step=$(cat "$output_directory/restart.txt") history_line_count=$(wc -l < "$output_directory/history.txt")"
echo "expected $expected; got $actual"
[ "$actual" = "$expected" ]
