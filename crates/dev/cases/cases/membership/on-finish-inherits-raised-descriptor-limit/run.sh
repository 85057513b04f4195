#!/bin/bash
# The soft limit on open files is below the hard one, and --on-finish must get it. CONTROL=1 makes both equal.
# shellcheck disable=SC1091,SC2154
source "$(dirname "$0")/../../common/common.sh"
mpicc.mpich -O1 -I"$common_directory" "$common_directory/campaign_model.c" -o "$model"
cd "$work_directory" || exit 2
expected=$(($(ulimit -Hn) - 1))
[ -z "${CONTROL:-}" ] || expected=$(ulimit -Hn)
ulimit -Sn "$expected"
timeout 60 "$respare" run --ranks 2 --failure-timeout 5s --on-finish 'ulimit -Sn > limit' -- "$model" 0 < /dev/null > stdout || exit 2
echo "expected $expected; got $(cat limit)"
[ "$(cat limit)" = "$expected" ]
