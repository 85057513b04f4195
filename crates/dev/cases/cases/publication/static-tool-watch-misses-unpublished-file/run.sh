#!/bin/bash
# A static tool calls inotify_add_watch and name_to_handle_at for a file that the job has just created. CONTROL=1 links it
# dynamically.
# shellcheck disable=SC1091,SC2154,SC2016
source "$(dirname "$0")/../../common/common.sh"
[ -n "${CONTROL:-}" ] && options=() || options=(-static)
mkdir "$work_directory/tools"
cc "${options[@]}" -D_GNU_SOURCE "$case_directory/tool.c" -o "$work_directory/tools/tool"
compare_with_mpi lookups mpich --ranks 1 --kill-steps '' --job-option=--unprotected-directory="$work_directory/tools" \
    --command "$model" "$work_directory/tools/tool"
exit $((failure_count > 0))
