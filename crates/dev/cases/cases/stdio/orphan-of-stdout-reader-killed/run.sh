#!/bin/bash
# The reader of stdout is a child from before `exec respare run`. After the first line it leaves the rest to a background
# process, which writes only at the end of its input. CONTROL=1 omits `exec`.
# shellcheck disable=SC1091,SC2154
source "$(dirname "$0")/../../common/common.sh"
mpicc.openmpi -O1 -I"$common_directory" "$common_directory/campaign_model.c" -o "$model"
cd "$work_directory" || exit 2
prefix="exec"
[ -z "${CONTROL:-}" ] || prefix=
line_count=$(bash -c "exec > >(read -r _; wc -l <&0 &); $prefix \"\$@\"; exit" script \
    "$respare" run --ranks 2 --checkpoint-interval 100ms -- "$model" 0 < /dev/null)
echo "expected 119 lines; got '$line_count'"
[ "$line_count" = 119 ]
