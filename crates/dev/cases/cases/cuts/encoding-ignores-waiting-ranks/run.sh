#!/bin/bash
# Ranks that wait in the library's blocking collective lend their CPUs to the encoding, and a killed worker is rebuilt
# from that parity. Needs root.
source "$(dirname "$0")/../../common/common.sh"
for library in openmpi mpich; do
    "mpicc.$library" -O2 -I"$common_directory" "$case_directory/model.c" -o "$model-$library"
    unshare --pid --mount --net --ipc --fork --kill-child --mount-proc \
        python3 "$case_directory/case.py" "$build_directory" "$work_directory/$library" "$model-$library" &
done
wait -n && wait -n
