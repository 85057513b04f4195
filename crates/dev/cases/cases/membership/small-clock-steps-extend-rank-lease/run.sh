#!/bin/bash
# As backward-clock-step-extends-rank-lease, but each step returns the clock to a time just after the last renewal.
# CONTROL=1 leaves the clock alone. Needs QEMU.
# shellcheck disable=SC1091,SC2154
source "$(dirname "$0")/../../common/common.sh"
source_directory=$case_directory/../backward-clock-step-extends-rank-lease
mpicc.openmpi -O1 -I"$common_directory" "$source_directory/model.c" -o "$model"
"$build_directory/respare-guest" --file={"$respare","$model","$source_directory/check.py"} \
    "CONTROL=${CONTROL:-} python3 -Bu /run/binaries/check.py small-steps"
