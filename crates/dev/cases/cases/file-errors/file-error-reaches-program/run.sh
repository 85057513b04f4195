#!/bin/bash
# A script uses every kind of file call, and ignores errors. One operation of the agent or of the script fails once. The job must
# still succeed with the files of a plain run. It injects a fixed list of faults; FAULT_SAMPLE_COUNT and FAULT_SEED select
# a random sample instead, and FAULT_FILTER restricts it. CONTROL=1 injects none. Needs root, for a mount namespace.
[ -n "${HAS_MOUNT_NAMESPACE:-}" ] || HAS_MOUNT_NAMESPACE=1 exec unshare --mount "$0" "$@"
source "$(dirname "$0")/../../common/common.sh"
source "$common_directory/shell_commands.sh"
source "$common_directory/fault_mount.sh"
python3 "$case_directory/case.py" "$respare" "$work_directory" "$model"
