#!/bin/bash
# Two users of one group run jobs at the same time in a group-writable directory, with umask 022. CONTROL=1 uses one user.
# Needs root, to become those users.
source "$(dirname "$0")/../../common/common.sh"
mpicc.openmpi -O1 -I"$common_directory" "$case_directory/model.c" -o "$model"
chmod 755 "$work_directory"
second_user_id=65534
[ -z "${CONTROL:-}" ] || second_user_id=65533

# run_as_user USER_ID COMMAND...
run_as_user() {
    timeout -s INT -k 5 40 setpriv --reuid "$1" --regid 65534 --clear-groups env -u TMPDIR HOME=/nonexistent "${@:2}" > /dev/null
}

run_two_jobs() {
    chgrp 65534 . && chmod 2775 . && umask 022
    run_as_user 65533 "$@" "$model" 400 &
    sleep 2
    run_as_user "$second_user_id" "$@" "$model" 20 2> "$work_directory/second.stderr"
    echo "second_status=$?"
    wait $!
    echo "first_status=$?"
}
compare_launchers shared_directory run_two_jobs
tail -n 1 "$work_directory/second.stderr"
exit $((failure_count > 0))
