#!/bin/bash
# Two jobs create one directory. Then a node of the second is killed, or the first is cancelled.
# CONTROL=1 does neither.
# shellcheck disable=SC1091,SC2154
. "$(dirname "$0")/../../common/common.sh"
mpicc.openmpi -I"$common_directory" "$case_directory/model.c" -o "$model" || exit 2
variants=(kill cancel)
[ -z "${CONTROL:-}" ] || variants=(control)
for variant in "${variants[@]}"; do
    status=0
    python3 "$case_directory/check.py" "$build_directory" "$work_directory" "$model" "$variant" || status=$?
    [ "$status" != 2 ] || exit 2
    failure_count=$((failure_count + status))
done
exit $((failure_count > 0))
