#!/bin/bash
# A restore exchanges the contents of scratch files that the wrapper names with $$. CONTROL=1 creates them 20 ms apart.
source "$(dirname "$0")/../../common/common.sh"
source "$common_directory/compare_in_place.sh"
compile_unmodified "$common_directory/argument_appender.c"
delay=:
if is_control; then delay='sleep 0.02'; fi
finish='$MODEL 100 $SCRATCH_DIRECTORY/{u,v,w,t,s,p}.$$
    for field in u v w t s p; do cp $SCRATCH_DIRECTORY/$field.$$ $field.$RANK; done'
# Files of one clock tick are ordered by inode number, so this needs a file system that reuses numbers, such as ext4.
for attempt in 1 2 3 4; do
    compare_wrapper sequential_$attempt 'set -e; for field in u v w t s p; do : > $SCRATCH_DIRECTORY/$field.$$; '"$delay; done
        $finish" --ranks 4 --kill-steps 30
done
# Concurrent creation gives a varying order on any file system.
compare_wrapper concurrent 'set -e; for field in u v w t s p; do touch $SCRATCH_DIRECTORY/$field.$$ & '"$(is_control && echo 'wait;') $delay; done; wait
    $finish" --ranks 4 --kill-steps 30
exit $((failure_count > 0))
