#!/bin/bash
# `respare verify` runs a program that renames a FIFO. CONTROL=1 uses a regular file.
source "$(dirname "$0")/../../common/common.sh"
mpicc.openmpi -O1 -I"$common_directory" "$case_directory/model.c" -o "$model"
mkdir "$work_directory/launch"
cd "$work_directory/launch" || exit 2
if [ -n "${CONTROL:-}" ]; then touch commands; else mkfifo commands; fi
status=0
timeout -k 5 45 "$respare" verify --ranks 2 --restores 2 --keep ../runs -- "$model" commands.old < /dev/null || status=$?
[ $status -ge 124 ] || exit $((status ? 2 : 0))
echo "WRONG: verify hangs after a FIFO is renamed"
exit 1
