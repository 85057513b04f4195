#!/bin/bash
# Three jobs chain with `--output-directory --continue`. Before the third, an operation changes only the
# st_ctime of the inputs; their content and modification times stay. CONTROL=1 omits that operation.
source "$(dirname "$0")/../../common/common.sh"
compile_c

run_job() {
    timeout -s KILL 30 "$respare" run --ranks 2 --output-directory "$output_directory" --continue -- "$model" \
        < /dev/null 2>> "$work_directory/stderr"
}

for operation in chmod chgrp copy restore; do
    mkdir -p "$work_directory/$operation/case" && cd "$work_directory/$operation/case"
    output_directory=$work_directory/$operation/output
    echo 0 > restart.txt
    echo '# header' > history.txt
    run_job && run_job
    [ -n "${CONTROL:-}" ] || case $operation in
        chmod) chmod -R g+r . ;;
        chgrp) chgrp -R "$(id -g)" . ;;
        copy) cp -a . ../copy && cd ../copy ;;
        restore) tar -cf ../backup.tar . && tar -xf ../backup.tar ;;
    esac
    status=0
    run_job || status=$?
    expected="status=0 restart_step=15 history_line_count=16"
    actual="status=$status restart_step=$(cat "$output_directory/restart.txt") history_line_count=$(wc -l < "$output_directory/history.txt")"
    echo "$operation: expected $expected; got $actual"
    [ "$actual" = "$expected" ] || failure_count=$((failure_count + 1))
done
exit $((failure_count > 0))
