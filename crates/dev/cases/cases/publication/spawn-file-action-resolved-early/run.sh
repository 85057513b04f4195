#!/bin/bash
# Usage: run.sh RESPARE_BUILD_DIRECTORY. CONTROL=1 omits the trigger; see model.c.
. "$(dirname "$0")/../../common/common.sh"
mpicc.openmpi -O1 -D_GNU_SOURCE -I"$common_directory" "$case_directory/model.c" -o "$model"
mode=$([ "${CONTROL:-}" = 1 ] && echo control || echo trigger)

run_model() {
    mkdir member
    echo "user data" > notes
    timeout 40 "$@" "$model" "$variant" "$mode"
    echo "status=$? notes='$(cat notes)' member/notes='$(cat member/notes)' log_line_count=$(cat log | wc -l)"
}

for variant in chdir reuse; do compare_launchers "$variant" run_model; done
[ "$failure_count" = 0 ]
