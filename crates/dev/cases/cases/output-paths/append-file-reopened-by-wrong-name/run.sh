#!/bin/bash
# After a failure, an AppendFile that the program renames is reopened under the wrong name.
. "$(dirname "$0")/../../common/common.sh"
compile_rust
rollback_kill=(--kill-text "log renamed" 239); relaunch_kill=(--kill-steps 60)
[ -z "${CONTROL:-}" ] || { rollback_kill=(--kill-steps ''); relaunch_kill=(--kill-steps ''); }
compare_runs rename-after-saved-epoch --worker-index -1 --reference respare "${rollback_kill[@]}" --command "$model" 239
compare_runs rename-before-saved-epoch --worker-index -1 --reference respare --accept-refusal "${relaunch_kill[@]}" --command "$model" 30
exit $((failure_count > 0))
