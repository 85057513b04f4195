#!/bin/bash
# The program and the user both change a file of that user, with equal lengths and in one tick of the clock. The job must
# not end with status 0 without the user's edit. With CONTROL=1 the edit has a later time.
# shellcheck disable=SC1091,SC2154,SC2034
source "$(dirname "$0")/../../common/common.sh"
source "$common_directory/shell_commands.sh"
time=2026-01-01
[ -z "${CONTROL:-}" ] || time=2026-01-02
for variant in closed read; do
    mkdir -p "$work_directory/$variant/launch"
    cd "$work_directory/$variant/launch" || exit 2
    echo 'dt=10 days=10' > steering
    read_command=true
    [ $variant = closed ] || read_command='cat steering > seen || exit 2'
    start_job --ranks 1 --checkpoint-interval never --failure-timeout 20s -- "$model" \
        'printf dt=20 1<> steering; touch -d 2026-01-01 steering; echo written >&2' 'test -e ../release' "$read_command"
    wait_until grep -q written ../stderr
    echo 'dt=10 days=30' 1<> steering
    touch -d $time steering
    touch ../release
    status=0
    wait "$launcher_pid" || status=$?
    check_value "failed=$((status != 0)) $(cat steering) named=$(grep -cm1 'steering was changed' ../stderr)" \
        'failed=1 dt=10 days=30 named=1'
done
[ "$failure_count" = 0 ]
