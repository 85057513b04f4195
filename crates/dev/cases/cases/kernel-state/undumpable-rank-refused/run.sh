#!/bin/bash
# An unprivileged rank with PR_SET_DUMPABLE 0 must be saved. CONTROL=1 omits the prctl call. Needs root, to become user 65534.
source "$(dirname "$0")/../../common/common.sh"
source "$common_directory/compare_in_place.sh"
compile_unmodified
chown 65534 "$work_directory"
setpriv --reuid 65534 --regid 65534 --clear-groups env -u TMPDIR HOME="$work_directory" \
    python3 "$common_directory/compare_runs.py" "$build_directory" "$work_directory/run" --command "$model"
