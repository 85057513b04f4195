#!/bin/bash
# The user protects a published restart directory with `chmod -R a-w`, so that the program's rotation cannot remove it. The
# restart must stay. With CONTROL=1 the user does not protect it.
# shellcheck disable=SC1091,SC2154
source "$(dirname "$0")/../../common/common.sh"
source "$common_directory/job_events.sh"
mpicc.openmpi -O1 "$common_directory/file_operations.c" -o "$model"
operations=$work_directory/operations
printf '%s\n' '0 mkdir restart' '0 sh echo state > restart/ocean' 'await 1' '0 sh rm -rf restart' > "$operations"
# Root ignores permissions unless it lacks this capability.
unprivileged=(env)
[ "$(id -u)" != 0 ] || unprivileged=(setpriv --bounding-set=-dac_override --inh-caps=-dac_override)

# run_job LAUNCHER...
run_job() {
    cd "$(mktemp -d "$work_directory/launch.XXXX")" || exit 2
    timeout -k 5 100 "${unprivileged[@]}" "$@" "$model" "$operations" "$PWD.release" < /dev/null > "$PWD.stdout" 2> "$PWD.stderr" &
    # The stdout of an epoch follows all of its files.
    wait_until grep -qs 'await 1' "$PWD.stdout"
    [ -n "${CONTROL:-}" ] || chmod -R a-w restart
    echo > "$PWD.release"
    wait $! && echo status=0 || echo "status=$?"
    echo "restart=$(cat restart/ocean 2> /dev/null || echo absent)"
    chmod -R u+w .
}

expected=$(run_job "${mpiexec[@]}" -n 1 | xargs)
[[ -n ${CONTROL:-} || $expected = "status=0 restart=state" ]] || { echo "INVALID CASE: mpiexec gave $expected"; exit 2; }
actual=$(run_job "$respare" run --ranks 1 --failure-timeout 20s --checkpoint-interval 500ms -- | xargs)
printf 'expected %s\ngot      %s\n' "$expected" "$actual"
[[ $expected = status=0* && $actual = status=* ]] || exit 2
[ "$actual" != "$expected" ] || exit 0
[ "$actual" != "status=0 restart=absent" ] || echo "WRONG: the job has removed the protected restart"
grep -h 'respare:' "$work_directory"/launch.*.stderr | tail -n 1
exit 1
