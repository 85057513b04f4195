#!/bin/bash
# With --output-directory, a program writes its log to the file `stdout`, and does not check the result. The job must
# either publish that text or fail. CONTROL=1 names the file `output`.
# shellcheck disable=SC1091,SC2154
source "$(dirname "$0")/../../common/common.sh"
mpicc.mpich -O1 -I"$common_directory" "$common_directory/shell_commands.c" -o "$model"
file_name=stdout
[ -z "${CONTROL:-}" ] || file_name=output
command="echo energy-42 > $file_name; true"
mkdir "$work_directory"/{plain,launch}
(cd "$work_directory/plain" && mpiexec.mpich -n 1 "$model" "$command" < /dev/null && grep -q energy-42 "$file_name") || exit 2

cd "$work_directory/launch" || exit 2
status=0
timeout -s KILL 100 "$respare" run --ranks 1 --parity 1 --spares 0 --output-directory ../results \
    -- "$model" "$command" < /dev/null 2> ../stderr || status=$?
grep reserved ../stderr || true
if [ "$status" = 2 ] && grep -q 'stdout' ../stderr; then exit 0; fi
[ "$status" = 0 ] || { cat ../stderr; exit 2; }
if grep -rqx --exclude-dir=.respare energy-42 ../results; then exit 0; fi
echo "JOB SUCCEEDED WITHOUT ITS FILE: expected the text of '$file_name' in the output directory, or status 2; got status 0"
exit 1
