#!/bin/bash
# Under `respare verify --no-stage-relative-paths`, a program writes by relative paths only: to its copy of a read-only restart,
# and to a link whose absolute target is in the launch directory. The user's restart must stay. CONTROL=1 omits the option.
# shellcheck disable=SC1091,SC2154
source "$(dirname "$0")/../../common/common.sh"
MPICC=mpicc.mpich compile_c
options=(--no-stage-relative-paths)
[ -z "${CONTROL:-}" ] || options=()
# Without this capability, root may not write a read-only file.
launcher=()
[ "$(id -u)" != 0 ] || launcher=(setpriv --bounding-set -dac_override)

# check_restart MODE COMMAND
check_restart() {
    cd "$(mktemp -d "$work_directory/launch.XXXX")" || exit 2
    echo old > restart
    chmod "$1" restart
    ln -s "$PWD/restart" latest
    STEP_MICROSECONDS=0 timeout -s KILL 100 "${launcher[@]}" "$respare" verify --snapshot regions --method step --restores 2 \
        --failure-timeout 20s "${options[@]}" -- "$model" "$2" < /dev/null > ../report 2>&1 || { cat ../report; exit 2; }
    [ "$(cat restart)" != old ] || return 0
    echo "WRONG: verify has overwritten the user's restart with: $2"
    failure_count=$((failure_count + 1))
}

check_restart 444 'cp -a restart copy && chmod u+w copy && echo new > copy'
check_restart 644 'echo new > latest'
[ "$failure_count" = 0 ]
