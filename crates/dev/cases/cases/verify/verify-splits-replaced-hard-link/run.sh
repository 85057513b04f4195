#!/bin/bash
# A run of `respare verify` replaces one hard link in a temporary directory, and removes another. Both must be links of their
# files again. CONTROL=1 rewrites them in place.
# shellcheck disable=SC1091,SC2154
source "$(dirname "$0")/../../common/common.sh"
source "$common_directory/verify_shell_command.sh"
for name in replaced removed; do echo original > $name; ln $name $name.link; done
command='echo new > new; mv new replaced; echo new >> removed; rm removed'
[ -z "${CONTROL:-}" ] || command='echo new | tee replaced > removed'
verify_shell_command "$command"
for name in replaced removed; do
    compare_content $name original
    compare_content $name.link original
    [[ $name -ef $name.link && $(stat -c %h $name) = 2 ]] || { echo "WRONG: $name has $(stat -c %h $name) links"; exit 1; }
done
[ "$failure_count" = 0 ]
