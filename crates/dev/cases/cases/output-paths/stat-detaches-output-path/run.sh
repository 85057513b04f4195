#!/bin/bash
# The program changes the file at an output path after a stat of its name. CONTROL=1 omits the stat.
# shellcheck disable=SC1091,SC2154
. "$(dirname "$0")/../../common/common.sh"
compile_c
for variant in mapping unlink recreate create_name rename; do
    compare_runs "$variant" --separate-output --timeout 30 --kill-steps '' --command "$model" "$variant"
done
exit $((failure_count > 0))
