#!/bin/bash
# An image refers by path to a mapped scratch file of over 64 MiB that another rank's wrapper has copied. CONTROL=1 uses 60 MB.
source "$(dirname "$0")/../../common/common.sh"
source "$common_directory/compare_in_place.sh"
compile_unmodified
export TABLE=$work_directory/table.bin
table_bytes=70000000
if is_control; then table_bytes=60000000; fi
head -c $table_bytes /dev/urandom > "$TABLE"
# The first wrapper of each node copies the table to that node's directory.
compare_wrapper table 'SCRATCH_DIRECTORY=$SCRATCH_DIRECTORY/node$((RANK / 2)); mkdir -p $SCRATCH_DIRECTORY
    flock $SCRATCH_DIRECTORY sh -c "[ -e $SCRATCH_DIRECTORY/table ] || cp $TABLE $SCRATCH_DIRECTORY/table"
    $MODEL' --ranks 4 --job-option=--ranks-per-node=2 --kill-steps 40 --timeout 90
exit $((failure_count > 0))
