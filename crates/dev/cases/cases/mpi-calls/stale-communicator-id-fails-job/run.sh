#!/bin/bash
# See model.c. CONTROL=1 frees the duplicate outside the callback.
# shellcheck disable=SC1091,SC2119,SC2154
source "$(dirname "$0")/../../common/common.sh"
cd "$work_directory" || exit 2
for implementation in openmpi mpich; do
    MPICC=mpicc.$implementation compile_c
    "$respare" run --ranks 2 --snapshot regions --checkpoint-interval 200ms -- "$model" < /dev/null 2> stderr ||
        failure_count=$((failure_count + 1))
    echo "$implementation: $(tail -n 1 stderr)"
done
exit $((failure_count > 0))
