#!/bin/bash
# Files that a program derives from a path of respare_get_output_path are deleted without a message.
. "$(dirname "$0")/../../common/common.sh"
compile_c
# CONTROL=1 uses RESPARE_OUTPUT_UPDATE instead of RESPARE_OUTPUT_CREATE.
mode=create; [ -z "${CONTROL:-}" ] || mode=update
compare_runs index-file --kill-steps '' --accept-refusal --command "$model" $mode
exit $((failure_count > 0))
