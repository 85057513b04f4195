#!/bin/bash
# A path call on NAME discards later writes to the path that respare_get_output_path gave for NAME.
. "$(dirname "$0")/../../common/common.sh"
compile_c
# CONTROL=1 inspects another name.
inspected_name=log.csv; [ -z "${CONTROL:-}" ] || inspected_name=other.csv
compare_runs writer-stat --kill-steps '' --command "$model" writer $inspected_name
compare_runs other-rank-stat --kill-steps '' --job-option=--snapshot=regions --command "$model" other-rank $inspected_name
exit $((failure_count > 0))
