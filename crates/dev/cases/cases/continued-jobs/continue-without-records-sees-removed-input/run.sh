#!/bin/bash
# A job removes its cold-start flag, and the output directory then loses its .respare, as in a copy with `cp -a output/*`. The next
# job must not see that flag. CONTROL=1 keeps .respare.
# shellcheck disable=SC1091,SC2154,SC2034,SC2016
source "$(dirname "$0")/../../common/common.sh"
source "$common_directory/shell_commands.sh"
mkdir "$work_directory/launch"
cd "$work_directory/launch" || exit 2
variant=flag
touch cold-start
command='if rm cold-start 2> /dev/null; then echo cold; else echo warm; fi'
check_job "$command" cold
[ "$failure_count" = 0 ] || exit 2
[ -n "${CONTROL:-}" ] || rm -r ../output/.respare
check_job "$command" warm
[ "$failure_count" = 0 ]
