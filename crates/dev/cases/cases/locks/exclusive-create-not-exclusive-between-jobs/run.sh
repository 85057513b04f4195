#!/bin/bash
# Of two jobs in one directory, only one may succeed with mkdir or O_EXCL on a name. The second job starts 1 s after the
# first. With CONTROL=1 it starts after the first has ended.
source "$(dirname "$0")/../../common/common.sh"
mpicc.openmpi -O1 -I"$common_directory" "$case_directory/model.c" -o "$model"

# run_two_jobs COMMAND...: prints the sorted stdout and exit statuses of both jobs.
run_two_jobs() {
    cd "$(mktemp -d "$work_directory/launch.XXXX")"
    for _ in 1 2; do
        (set +e; timeout -s INT -k 5 25 "$@" < /dev/null 2> /dev/null; echo "status=$?") &
        if [ -n "${CONTROL:-}" ]; then wait; else sleep 1; fi
    done | sort | xargs
}

for variant in mkdir exclusive_open; do
    expected=$(run_two_jobs "${mpiexec[@]}" -n 2 "$model" $variant)
    actual=$(run_two_jobs "$respare" run --ranks 2 --checkpoint-interval 1m -- "$model" $variant)
    echo "$variant: expected $expected; got $actual"
    [ "$actual" = "$expected" ] || failure_count=$((failure_count + 1))
done
exit $((failure_count > 0))
