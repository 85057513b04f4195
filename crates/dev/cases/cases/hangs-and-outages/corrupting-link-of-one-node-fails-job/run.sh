#!/bin/bash
# One parity node whose link corrupts data is one failure, which --parity 2 with two spares must survive.
# CONTROL=1 leaves the link intact. Needs root and nftables.
source "$(dirname "$0")/../../common/common.sh"
cc -O2 -I"$include_directory" "$case_directory/model.c" -o "$model" "${link_options[@]}"
unshare --pid --mount --net --ipc --fork --kill-child --mount-proc \
    python3 "$case_directory/case.py" "$build_directory" "$work_directory"
