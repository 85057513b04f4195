#!/bin/bash
# `cp -al` has given a symbolic link two names, and a run of `respare verify` removes both. Both must return.
# CONTROL=1 copies the directory without hard links.
# shellcheck disable=SC1091,SC2154
source "$(dirname "$0")/../../common/common.sh"
source "$common_directory/verify_shell_command.sh"
mkdir data
echo value > data/table
ln -s table data/latest
if [ -n "${CONTROL:-}" ]; then cp -a data backup; else cp -al data backup; fi
verify_shell_command 'rm -rf data backup'
compare_content data/latest value 2> /dev/null
compare_content backup/latest value 2> /dev/null
[ "$failure_count" = 0 ]
