#!/bin/bash
# Worker 0 dies during a publication, and the user moves a finished file. CONTROL=1 copies the file instead.
# shellcheck disable=SC1091,SC2154
. "$(dirname "$0")/../../common/common.sh"
mpicc.openmpi -O1 -I"$include_directory" -I"$common_directory" "$case_directory/model.c" -o "$model" "${link_options[@]}"
status=0
for variant in new existing; do
    python3 "$case_directory/check.py" "$build_directory" "$work_directory" "$variant" || status=$((status > $? ? status : $?))
done
exit "$status"
