#!/bin/bash
# The program creates a directory and works in it. Once all is published, the user renames it, and prepares another experiment under
# its old name. The program must stay in its own directory. With CONTROL=1 the user changes nothing.
# shellcheck disable=SC1091,SC2154
source "$(dirname "$0")/../../common/common.sh"
source "$common_directory/job_events.sh"
mpicc.openmpi -O1 "$common_directory/file_operations.c" -o "$model"
operations=$work_directory/operations
printf '%s\n' '0 mkdir experiment' '0 chdir experiment' '0 sh echo first > input' 'await 1' '0 sh cat input > result' > "$operations"

# run_job LAUNCHER...
run_job() {
    cd "$(mktemp -d "$work_directory/launch.XXXX")" || exit 2
    timeout -k 5 100 "$@" "$model" "$operations" "$PWD.release" < /dev/null > "$PWD.stdout" 2> "$PWD.stderr" &
    # The stdout of an epoch follows all of its files.
    wait_until grep -qs 'await 1' "$PWD.stdout"
    if [ -z "${CONTROL:-}" ]; then
        mv experiment experiment.1
        mkdir experiment
        echo second > experiment/input
        echo other > experiment/result
    fi
    echo > "$PWD.release"
    wait $! && echo status=0 || echo "status=$?"
    grep -H . experiment*/result | LC_ALL=C sort
}

expected=$(run_job "${mpiexec[@]}" -n 1 | xargs)
[[ -n ${CONTROL:-} || $expected = "status=0 experiment.1/result:first experiment/result:other" ]] || { echo "INVALID CASE: mpiexec gave $expected"; exit 2; }
actual=$(run_job "$respare" run --ranks 1 --failure-timeout 20s --checkpoint-interval 500ms -- | xargs)
printf 'expected %s\ngot      %s\n' "$expected" "$actual"
[[ $expected = status=0* && $actual = status=* ]] || exit 2
[ "$actual" != "$expected" ] || exit 0
[ "$actual" != "status=0 experiment/result:second" ] || echo "WRONG: the program has used the new directory"
grep -h 'respare:' "$work_directory"/launch.*.stderr | tail -n 1
exit 1
