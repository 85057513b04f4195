#!/bin/bash
# Four processes of a rank each run a tool 100 times, which increments a counter under lockf, and leaves the flush of its stream and
# the unlock to exit. No increment may be lost. With CONTROL=1 the tool calls fclose.
# shellcheck disable=SC1091,SC2034,SC2154
source "$(dirname "$0")/../../common/common.sh"
source "$common_directory/shell_commands.sh"
cc -O1 "$case_directory/counter.c" -o "$work_directory/increment"
script="echo 0 > counter; for i in 1 2 3 4; do (for j in \$(seq 100); do ../increment ${CONTROL:+fclose}; done) & done; wait"
mkdir "$work_directory"/{plain,launch}
cd "$work_directory/plain"
sh -c "$script"
[ "$(cat counter)" = 00000400 ] || { echo "INVALID CASE: the plain run has counted $(cat counter)"; exit 2; }
cd ../launch
timeout -k 5 55 "$respare" run --ranks 1 -- "$model" "$script" < /dev/null 2> ../stderr || { cat ../stderr; exit 2; }
echo "expected 00000400, got $(cat counter)"
[ "$(cat counter)" = 00000400 ] || { echo "INCREMENTS UNDER A POSIX LOCK WERE LOST"; exit 1; }
