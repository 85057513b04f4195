#!/bin/bash
# The program changes the file at an output path after a listing of its directory. CONTROL=1 omits the listing.
# shellcheck disable=SC1091,SC2043,SC2154
. "$(dirname "$0")/../../common/common.sh"
compile_c
for variant in unlink; do
    compare_runs "$variant" --separate-output --timeout 30 --kill-steps '' --command "$model" "$variant"
done
exit $((failure_count > 0))
