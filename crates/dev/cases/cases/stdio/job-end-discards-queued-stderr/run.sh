#!/bin/bash
# A rank prints 0.9 MB to stderr, whose reader takes at most 80 KB/s and never stalls. Every line must arrive, as under
# mpiexec. CONTROL=1 uses a reader without a delay.
source "$(dirname "$0")/../../common/common.sh"
read_delay=0.05
[ "${CONTROL:-}" != 1 ] || read_delay=0
mpicc.openmpi -O1 "$case_directory/model.c" -o "$model"

count_stderr_lines() {
    timeout 55 "$@" "$model" 2>&1 > /dev/null | python3 "$case_directory/read_slowly.py" "$read_delay" > captured
    echo "status=${PIPESTATUS[0]} warning_count=$(grep -c 'negative thickness' captured)" \
        "last_message_count=$(grep -c 'last message' captured) notice_count=$(grep -c dropped captured)"
}
compare_launchers stderr count_stderr_lines "status=0 warning_count=20000 last_message_count=1 notice_count=0"
exit $((failure_count > 0))
