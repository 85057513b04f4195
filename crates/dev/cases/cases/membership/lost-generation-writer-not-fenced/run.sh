#!/bin/bash
# After a rollback in place, a thread or a child of the lost generation still acts in the new one.
. "$(dirname "$0")/../../common/common.sh"
compile_rust
kill_options=(--kill-text "writer started" 60 --kill-delay 0.05); [ -z "${CONTROL:-}" ] || kill_options=(--kill-steps '')
compare_runs writer-thread --worker-index -1 --reference respare "${kill_options[@]}" --command "$model" thread
compare_runs child-process --worker-index -1 --reference respare "${kill_options[@]}" --command "$model" child
exit $((failure_count > 0))
