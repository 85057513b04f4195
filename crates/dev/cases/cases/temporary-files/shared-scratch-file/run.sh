#!/bin/bash
# dmtcp/dmtcp#156, #167: one rank writes a file in $TMPDIR, and another rank of its node holds it open for reading.
. "$(dirname "$0")/../../common/common.sh"
compile_c
options=(--accept-refusal --job-option=--ranks-per-node=2)
for variant in pread pread-unlinked mmap reopen; do
    compare_runs $variant --separate-output --timeout 30 "${options[@]}" --command "$model" $variant "$work_directory/counter-$variant"
done
compare_runs mmap-in-launch-directory --separate-output --timeout 30 "${options[@]}" --command "$model" mmap counter
exit "$((failure_count > 0))"
