#!/bin/bash
# The program makes its first mkdir and fopen between dlerror and the use of its result. CONTROL=1 makes them earlier.
source "$(dirname "$0")/../../common/common.sh"
compile_c
compare_runs dlerror --kill-steps "" --command "$model" "${CONTROL:+control}"
exit $((failure_count > 0))
