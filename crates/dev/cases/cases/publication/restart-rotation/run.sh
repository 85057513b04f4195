#!/bin/bash
# SIGTERM arrives when the pointer file changes. The restart files that it names must be complete.
. "$(dirname "$0")/../../common/common.sh"
compile_c
for attempt in 1 2 3 4; do
    mkdir "$work_directory/$attempt" && cd "$work_directory/$attempt"
    "$respare" run --ranks 4 --checkpoint-interval 500ms --output-directory . -- "$model" 2> /dev/null < /dev/null &
    until { read -r cycle < rpointer && ((cycle >= 1)); } 2> /dev/null || ! kill -0 $!; do :; done
    kill -TERM $!; wait $! || true
    complete_count=$(find . -maxdepth 1 -name "restart.$(cat rpointer).*" -size 32768k | wc -l)
    echo "attempt $attempt: complete_count=$complete_count expected=4"
    ((complete_count == 4)) || failure_count=$((failure_count + 1))
done
exit $((failure_count > 0))
