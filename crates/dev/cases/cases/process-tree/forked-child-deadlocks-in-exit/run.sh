#!/bin/bash
# A rank forks children that call _exit, while another thread calls dlopen. CONTROL=1 joins that thread first.
source "$(dirname "$0")/../../common/common.sh"
compile_c -pthread
compare_runs fork --ranks 1 --checkpoint-interval never --kill-steps "" --command "$model" "${CONTROL:+control}"
exit $((failure_count > 0))
