#!/bin/bash
# The user empties a private log with an ACL between a checkpoint and its publication. The log must keep that ACL, which gives its
# group no access. CONTROL=1 leaves the log alone.
# shellcheck disable=SC1091,SC2154,SC2034
source "$(dirname "$0")/../../common/common.sh"
source "$common_directory/shell_commands.sh"
mkdir "$work_directory/launch"
cd "$work_directory/launch" || exit 2
echo old | tee log > blocker
setfacl --set u::rw,u:1002:rw,g::-,o::- log || exit 2
read_acl() { getfacl --omit-header --numeric log | xargs; }
expected_acl=$(read_acl)
hold_publication blocker
start_job --ranks 1 --checkpoint-interval never --failure-timeout 20s -- "$model" 'echo line >> blocker; echo new >> log'
wait_for_held_publication
[ -n "${CONTROL:-}" ] || : > log
release_publication
wait "$launcher_pid" || tail -n 1 ../stderr
variant=ACL
check_value "$(read_acl)" "$expected_acl"
[ "$failure_count" = 0 ]
