#!/bin/bash
# A callback wakes the main thread with an inline write to a pipe, while glibc or `sigsuspend` blocks all other signals.
# No file is involved, and no node fails. CONTROL=1 writes through glibc.
# shellcheck disable=SC1091,SC2154,SC2317
source "$(dirname "$0")/../../common/common.sh"
mpicc.openmpi -O1 -D_GNU_SOURCE -I"$common_directory" "$case_directory/model.c" -o "$model"
run_model() { "$@" "$model" "$variant"; echo "status $?"; }
for variant in timer sigsuspend; do compare_launchers "$variant" run_model; done
exit $((failure_count > 0))
