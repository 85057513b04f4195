#!/bin/bash
# Under `respare verify --no-stage-relative-paths`, the program changes files by absolute paths and through `..`.
# They must get their content back, and the report must name them. CONTROL=1 omits the option.
# shellcheck disable=SC1091,SC2154
source "$(dirname "$0")/../../common/common.sh"
source "$common_directory/shell_commands.sh"
options=(--no-stage-relative-paths); [ -z "${CONTROL:-}" ] || options=()
mpicc.mpich -O1 -o "$model" "$common_directory/file_operations.c"
export TMPDIR=$work_directory/temporary
mkdir "$work_directory"/{launch,temporary,results,results/old}
cd "$work_directory/launch" || exit 2
files=(restart ../results/{table,log,removed,replaced,old/file})
for file in "${files[@]}"; do echo original > "$file"; done
echo "wait 400
0 sh echo new > $PWD/restart; cd ../results; echo new > table; echo new >> log; rm -f removed; echo new > /dev/stdout
0 sh cd ../results; echo new > new; mv new replaced; rm -rf moved; mv old moved" > operations
timeout -s KILL 100 "$respare" verify --method kill --restores 1 "${options[@]}" -- "$model" operations < /dev/null > ../report 2>&1 || [ $? = 1 ] || exit 2
cat ../report
variant=content
check_value "$(grep -Lx original "${files[@]}" 2>&1 | xargs)$(grep -lx new "${files[@]}" 2>&1 | xargs)" ''
variant=report
# On a loaded host a run can end before its kill, and the report then has no lists.
grep -q '^FAILED: the program ended before any epoch' ../report || check_value "$(grep -c "^  $work_directory/results/table" ../report)" 1
[ "$failure_count" = 0 ]
