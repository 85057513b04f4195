#!/bin/bash
# A rank prints 40 MB to stderr, which is more than an agent queues, and the reader takes at most 8 MB/s. Every line must
# arrive. CONTROL=1 uses a reader without a delay.
source "$(dirname "$0")/../../common/common.sh"
read_delay=0.0005
[ "${CONTROL:-}" != 1 ] || read_delay=0
mpicc.openmpi -O1 "$case_directory/model.c" -o "$model"

count_stderr_lines() {
    timeout 200 "$@" "$model" 2>&1 > /dev/null |
        python3 "$case_directory/../job-end-discards-queued-stderr/read_slowly.py" "$read_delay" | grep -c 'warning 0' > count
    echo "status=${PIPESTATUS[0]} warning_count=$(cat count)"
}
compare_launchers stderr count_stderr_lines "status=0 warning_count=40000"
exit $((failure_count > 0))
