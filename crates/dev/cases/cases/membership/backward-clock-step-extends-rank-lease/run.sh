#!/bin/bash
# An agent is stopped, and its host's clock steps back by an hour. Its rank must wait in its next collective once the lease
# has expired. CONTROL=1 leaves the clock alone. Needs QEMU, whose guest has its own clock.
# shellcheck disable=SC1091,SC2154
source "$(dirname "$0")/../../common/common.sh"
mpicc.openmpi -O1 -I"$common_directory" "$case_directory/model.c" -o "$model"
"$build_directory/respare-guest" --file={"$respare","$model","$case_directory/check.py"} "CONTROL=${CONTROL:-} python3 -Bu /run/binaries/check.py"
