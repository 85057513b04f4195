#!/bin/bash
# Files and directories must get the Lustre layouts, and keep the NFS 4 ACLs, that they have after mpiexec.
# A FUSE file system applies Lustre's rules. CONTROL=1 gives all entries one layout, and none an ACL.
[ -n "${HAS_MOUNT_NAMESPACE:-}" ] || HAS_MOUNT_NAMESPACE=1 exec unshare --mount "$0" "$@"
source "$(dirname "$0")/../../common/common.sh"
source "$common_directory/fault_mount.sh"
compile_c
export EMULATE_LAYOUTS=1

# describe_run LABEL LAUNCHER...
describe_run() {
    local directory=$work_directory/$1
    python3 "$case_directory/attributes.py" set "$directory"
    close_gate 1
    timeout 25 sh -c 'until [ -s "$0/wide/open-small" ]; do sleep 0.05; done; rm "$1"' "$directory" "$GATE_FILE_1" &
    run_on_fault_mount "$directory" "${@:2}" "$model"
    echo "status=$job_status"
    python3 "$case_directory/attributes.py" list "$directory"
}

expected=$(describe_run plain "${mpiexec[@]}" -n 2)
[[ $expected == status=0* ]] || { echo "INVALID CASE: $expected"; exit 2; }
diff <(echo "$expected") <(describe_run protected "$respare" run --ranks 2 --checkpoint-interval 200ms --failure-timeout 10s --)
