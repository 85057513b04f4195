#!/bin/bash
# Usage: run.sh RESPARE_BUILD_DIRECTORY. With CONTROL=1 the calls of the two ranks do not overlap.
. "$(dirname "$0")/../../common/common.sh"
mpicc.openmpi -O1 -I"$common_directory" "$case_directory/model.c" -o "$model"
order=$([ "${CONTROL:-}" = 1 ] && echo serial || echo concurrent)

run_model() {
    mkdir queue claimed
    for index in {0..199}; do echo "task $index" > "queue/$index"; done
    timeout 40 "$@" "$model" "$variant" "$order"
    echo "status=$? queue_count=$(ls queue | wc -l) claimed_count=$(ls claimed | wc -l)"
}

for variant in rename unlink; do compare_launchers "$variant" run_model; done
[ "$failure_count" = 0 ]
