#!/bin/bash
# The program enters `out`, writes a file, and returns with chdir(".."). The user then moves `out` to an archive, and the job rolls
# back. The program's later files must stay in the launch directory. CONTROL=1 renames `out` within its parent.
# shellcheck disable=SC1091,SC2154,SC2034
source "$(dirname "$0")/../../common/common.sh"
source "$common_directory/shell_commands.sh"
mpicc.mpich -O1 -I"$common_directory" "$case_directory/model.c" -o "$model"
mkdir -p "$work_directory"/launch/{out,archive}
cd "$work_directory/launch" || exit 2
echo archived > archive/restart
close_gate 1
start_job --ranks 1 --checkpoint-interval never --failure-timeout 10s -- "$model"
wait_until grep -q returned ../stderr
if [ -z "${CONTROL:-}" ]; then mv out archive/; else mv out out.1; fi
open_gates
wait "$launcher_pid" || { tail -n 1 ../stderr; exit 2; }
variant=restarts
check_value "$(grep -s '' restart archive/restart | xargs)" "restart:new archive/restart:archived"
[ "$failure_count" = 0 ]
