#!/bin/bash
# A program prints a physical result that differs in every run, with a unit per second. `respare verify` must not report that
# it restores exactly. CONTROL=1 uses the unit "m/s".
# shellcheck disable=SC1091,SC2154
source "$(dirname "$0")/../../common/common.sh"
MPICC=mpicc.mpich compile_c
formats=('luminosity %.4f erg/s' 'source strength %.4f neutrons/s')
[ -z "${CONTROL:-}" ] || formats=('wind speed %.4f m/s')
mkdir "$work_directory/launch"
cd "$work_directory/launch" || exit 2
for format in "${formats[@]}"; do
    status=0
    timeout -s KILL 100 "$respare" verify --snapshot regions --restores 2 -- "$model" "$format" < /dev/null > ../report 2>&1 || status=$?
    grep -v '^respare:' ../report || true
    case $status in
        0) echo "WRONG: verify accepted a varying result"; failure_count=$((failure_count + 1)) ;;
        1) ;;
        *) echo "INVALID CASE: status $status"; exit 2 ;;
    esac
done
[ "$failure_count" = 0 ]
