#!/bin/bash
# After a repeated mkdir of a setgid directory, new files in it get the wrong group. Needs root or a second group.
. "$(dirname "$0")/../../common/common.sh"
compile_c
kill_steps=60; [ -z "${CONTROL:-}" ] || kill_steps=
expected_group=$(id -G | awk '{ print $2 ? $2 : 50 }')
for name in plain protected; do
    install -d -g "$expected_group" -m 2770 "$work_directory/setgid/$name/results"
done
compare_runs setgid --worker-index -1 --job-option=--snapshot=regions --kill-steps "$kill_steps" --command "$model"
actual_group=$(stat -c %g "$work_directory/setgid/protected/results/final")
echo "results/final has group $actual_group; expected $expected_group"
[ "$actual_group" = "$expected_group" ] || failure_count=$((failure_count + 1))
exit $((failure_count > 0))
