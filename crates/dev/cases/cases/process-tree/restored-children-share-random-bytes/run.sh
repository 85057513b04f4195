#!/bin/bash
# Needs root. With glibc 2.41, two children that a restored rank forks call getrandom. The bug needs Linux 6.11, whose vDSO
# has that function. CONTROL=1 leaves out the kill.
[ -n "${IS_IN_NAMESPACE:-}" ] || IS_IN_NAMESPACE=1 exec unshare --mount bash "$0" "$@"
source "$(dirname "$0")/../../common/common.sh"
source "$common_directory/glibc.sh"
compile_c
replace_glibc 2.41
kill_steps=60
[ -z "${CONTROL:-}" ] || kill_steps=
compare_runs children --kill-steps "$kill_steps" --command "$model"
exit $((failure_count > 0))
