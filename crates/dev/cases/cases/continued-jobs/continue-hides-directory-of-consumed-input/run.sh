#!/bin/bash
# A job removes the input directory incoming/. The user delivers another input below it, and the next job removes only
# that input. The directory must stay until a job removes it again. CONTROL=1 also touches the directories.
# shellcheck disable=SC1091,SC2154
source "$(dirname "$0")/../../common/common.sh"
source "$common_directory/shell_commands.sh"

for variant in rewritten-file new-file; do
    mkdir -p "$work_directory/$variant/launch/incoming/satellite"
    cd "$work_directory/$variant/launch" || exit 2
    echo day-1 > incoming/satellite/data
    check_job 'cat incoming/*/*; rm -r incoming' day-1
    wait_for_clock_tick
    case $variant in
        rewritten-file) path=incoming/satellite/data removed_path=$path expected='incoming incoming/satellite' ;;
        new-file) path=incoming/satellite/more removed_path=incoming/satellite expected=incoming ;;
    esac
    echo day-2 > "$path"
    [ -z "${CONTROL:-}" ] || touch incoming incoming/satellite
    check_job "cat incoming/*/*; rm -r $removed_path" day-2
    check_job 'find incoming; rm -r incoming' "$expected"
    check_job 'test -e incoming || echo absent' absent
done
[ "$failure_count" = 0 ]
