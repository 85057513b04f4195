#!/bin/bash
# Two workers pause until their job has ended and the next has run. CONTROL=1 pauses them between publications. Needs root.
. "$(dirname "$0")/../../common/common.sh"
mpicc.openmpi -O1 -D_GNU_SOURCE -I"$common_directory" "$case_directory/model.c" -o "$model"
unshare --net python3 "$case_directory/check.py" "$respare" "$work_directory"
