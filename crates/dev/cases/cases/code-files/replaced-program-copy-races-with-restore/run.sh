#!/bin/bash
# With regions, the user rebuilds a wrapped program of 300 MiB after the first epochs, and adds the only spare. A worker dies at
# once, and the restore on that spare must run the first version. CONTROL=1 rebuilds nothing. Needs root.
# shellcheck disable=SC1091,SC2154
source "$(dirname "$0")/../../common/common.sh"
for level in 0 1; do
    mpicc.openmpi -O$level -D_GNU_SOURCE -I"$include_directory" -I"$common_directory" "$common_directory/argument_printer.c" \
        -o "$work_directory/model-$level" "${link_options[@]}"
done
unshare --pid --mount --net --ipc --fork --kill-child --mount-proc \
    python3 "$case_directory/case.py" "$build_directory" "$work_directory"
