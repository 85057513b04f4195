#!/bin/bash
# A wrapper's monitor, which appends to a file for as long as the program runs, must not prevent epochs or a restore.
source "$(dirname "$0")/../../common/common.sh"
source "$common_directory/compare_in_place.sh"
compile_unmodified "$common_directory/argument_appender.c"
# Refused cuts end a job after 10 s. A staged log would end it if it happened to be open at a cut.
compare_wrapper monitor '(while sleep 0.2; do echo sample >> $SCRATCH_DIRECTORY/monitor.$RANK; done) & sleep 0.5
    $MODEL 1300 result.$RANK; status=$?; kill $!; wait; exit $status' --kill-steps 700 --timeout 120
exit $((failure_count > 0))
