#!/bin/bash
# An unprivileged rank with regions and PR_SET_DUMPABLE 0 must run. CONTROL=1 omits the call. Needs root, to become user 65534.
source "$(dirname "$0")/../../common/common.sh"
compile_c
chown 65534 "$work_directory" && cd "$work_directory"
setpriv --reuid 65534 --regid 65534 --clear-groups env -u TMPDIR HOME="$work_directory" timeout -s KILL 40 \
    "$respare" run --ranks 1 --snapshot regions --checkpoint-interval 100ms -- "$model" < /dev/null 2>&1 | tail -n 2 || true
[ -s result ] || { echo "WRONG: the job has published no result"; exit 1; }
