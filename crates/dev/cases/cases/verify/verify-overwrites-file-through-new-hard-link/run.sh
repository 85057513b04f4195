#!/bin/bash
# Under `respare verify`, a program turns the user's temporary paths into links to other files of the user.
# The restore of such a path must not write through the link. CONTROL=1 makes copies instead.
# shellcheck disable=SC1091,SC2154
source "$(dirname "$0")/../../common/common.sh"
source "$common_directory/verify_shell_command.sh"
mkdir archive work
for name in best latest archive/table work/table shared; do echo "$name" > "$name"; done
ln shared alias
link="ln -f" symbolic_link="ln -s"
[ -z "${CONTROL:-}" ] || link=cp symbolic_link="cp -r"
verify_shell_command "$link best latest; echo changed > shared; touch work/new; rm -r work; $symbolic_link archive work"
for name in best archive/table; do compare_content "$name" "$name"; done
[ "$failure_count" = 0 ] || exit 1
echo "the link targets are intact"
for name in latest work/table shared; do compare_content "$name" "$name"; done
compare_content alias shared
[ shared -ef alias ] || { echo "WRONG: shared and alias are no longer one file"; exit 1; }
exit $((failure_count > 0))
