#!/bin/bash
# A rank removes both hard links of a file that it has open for writing. CONTROL=1 kills no node.
# shellcheck disable=SC1091,SC2154
source "$(dirname "$0")/../../common/common.sh"
source "$common_directory/compare_in_place.sh"
compile_unmodified
for directory in "$work_directory"/run/{plain,protected}; do
    mkdir -p "$directory"
    echo old > "$directory/restart"
    ln "$directory/restart" "$directory/latest"
done
python3 "$common_directory/compare_runs.py" "$build_directory" "$work_directory/run" --control-without-kills \
    --command "$model" 2>&1 | tee "$work_directory/result"
if grep -q '^RIGHT' "$work_directory/result"; then exit 0; fi
grep -qE '^SILENTLY WRONG|orphan: No such file' "$work_directory/result" || exit 2
echo "the removed file was not restored"
exit 1
