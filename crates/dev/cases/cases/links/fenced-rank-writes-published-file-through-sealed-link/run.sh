#!/bin/bash
# A worker is cut off from the other agents and keeps its file system. CONTROL=1 kills it instead. Needs root.
. "$(dirname "$0")/../../common/common.sh"
mpicc.openmpi -O1 -D_GNU_SOURCE -I"$common_directory" "$case_directory/model.c" -o "$model"
mkdir -p "$work_directory"/order/{files,markers}
if [ "$(ls -U "$work_directory/order" | head -n 1)" != markers ]; then
    echo "INVALID CASE: readdir in TMPDIR lists files before markers; set TMPDIR to another file system"
    exit 2
fi
unshare --net python3 "$case_directory/check.py" "$respare" "$work_directory"
