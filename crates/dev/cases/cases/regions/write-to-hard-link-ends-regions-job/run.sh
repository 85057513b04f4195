#!/bin/bash
# With regions, a wrapper hard-links a file and appends to the new name, and each step does so too. Both names must get all lines, also
# after restores. CONTROL=1 makes a symbolic link.
# shellcheck disable=SC1091,SC2016,SC2154
. "$(dirname "$0")/../../common/common.sh"
. "$common_directory/compare_in_place.sh"
case_directory=$case_directory/../linked-scratch-directory-with-regions compile_c -Wall
compare_wrapper links 'set -e; echo header > history.$RANK; ln '"${CONTROL:+-s}"' history.$RANK latest.$RANK; echo start >> latest.$RANK
    cat history.$RANK > start.$RANK; $MODEL 0 latest.$RANK; cat history.$RANK > end.$RANK' --job-option=--snapshot=regions
exit $((failure_count > 0))
