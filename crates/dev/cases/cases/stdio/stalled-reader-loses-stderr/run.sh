#!/bin/bash
# With --step-timeout, a rank prints 40 MB to stderr, whose reader begins only after the rank's last line. Every line must arrive.
# CONTROL=1 omits that option and the delay.
# shellcheck disable=SC1091,SC2154,SC2016
source "$(dirname "$0")/../../common/common.sh"
source "$common_directory/job_events.sh"
mpicc.mpich -O1 "$case_directory/../slow-reader-loses-stderr/model.c" -o "$model"
mkdir "$work_directory/launch" "$work_directory/unprotected" "$work_directory/temporary"
cd "$work_directory/launch"
marker_path=$work_directory/unprotected/printed options=(--step-timeout 5m)
[ -z "${CONTROL:-}" ] || { touch "$marker_path"; options=(); }
TMPDIR=${AGENT_TMPDIR:-$work_directory/temporary} "$respare" run --ranks 1 --checkpoint-interval 1h "${options[@]}" --unprotected-directory ../unprotected -- \
    sh -c '"$0"; touch "$1"' "$model" "$marker_path" < /dev/null 2>&1 > /dev/null | { wait_until test -e "$marker_path"; cat; } > ../stderr
[ "${PIPESTATUS[*]}" = "0 0" ] || exit 2
line_count=$(grep -c 'warning 0' ../stderr)
[ "$line_count" = 40000 ] || { echo "WRONG: stderr has $line_count of 40000 lines"; exit 1; }
grep -o 'warning 0[0-9]*' ../stderr | cmp - <(seq -f 'warning %0991.0f' 0 39999)
