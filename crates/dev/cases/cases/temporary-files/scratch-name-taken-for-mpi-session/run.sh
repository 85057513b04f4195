#!/bin/bash
# A restore must undo changes of a scratch file, whatever its name. CONTROL=1 puts "my_" before each name.
source "$(dirname "$0")/../../common/common.sh"
source "$common_directory/compare_in_place.sh"
compile_unmodified
export TMPDIR=$SCRATCH_DIRECTORY
for name in openmpi-benchmark mpich_run prtemp; do
    if is_control; then name=my_$name; fi
    compare_in_place "$name" --command "$model" "$TMPDIR/$name"
done
exit $((failure_count > 0))
