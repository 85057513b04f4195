#!/bin/bash
# The user's temporary file has two names, and a run of `respare verify` appends to one before its kill. Both names must
# have the original content afterwards, and be one file. CONTROL=1 starts with two copies.
# shellcheck disable=SC1091,SC2154
source "$(dirname "$0")/../../common/common.sh"
source "$common_directory/verify_shell_command.sh"
echo original > table
if [ -z "${CONTROL:-}" ]; then ln table backup; else cp table backup; fi
printf '0 sh echo appended >> %s/table\nwait 400\n' "$TMPDIR" > ../launch/operations
(cd ../launch && timeout -s KILL 100 "$respare" verify --method kill --restores 1 -- "$model" operations) \
    < /dev/null > ../report 2>&1 || { echo "INVALID CASE: $(tail -n 3 ../report)"; exit 2; }
for name in table backup; do compare_content "$name" original; done
[ -n "${CONTROL:-}" ] || [ table -ef backup ] || { echo "WRONG: table and backup are no longer one file"; exit 1; }
exit $((failure_count > 0))
