#!/bin/bash
# A correct program prints its throughput as the NAS benchmarks and LULESH do. `respare verify` must accept that timing, and
# exit with 0. CONTROL=1 uses the unit "steps/s".
# shellcheck disable=SC1091,SC2154
source "$(dirname "$0")/../../common/common.sh"
MPICC=mpicc.mpich compile_c
formats=(' Mop/s total     = %12.2f' 'FOM = %.4f (z/s)' 'Throughput: %.2f cells/s')
[ -z "${CONTROL:-}" ] || formats=('Throughput: %.2f steps/s')
mkdir "$work_directory/launch"
cd "$work_directory/launch" || exit 2
for format in "${formats[@]}"; do
    status=0
    timeout -s KILL 100 "$respare" verify --snapshot regions --restores 2 -- "$model" "$format" < /dev/null > ../report 2>&1 || status=$?
    grep -v '^respare:' ../report || true
    case $status in
        0) ;;
        1) echo "WRONG: verify exited with 1, expected 0"; failure_count=$((failure_count + 1)) ;;
        *) echo "INVALID CASE: status $status"; exit 2 ;;
    esac
done
[ "$failure_count" = 0 ]
