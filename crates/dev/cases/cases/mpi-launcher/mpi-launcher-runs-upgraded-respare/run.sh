#!/bin/bash
# Another release of respare is installed while a job with --mpi-launcher runs, and then a worker is killed. The job must recover
# with its own build. $OTHER_RESPARE names that release; the default is a stand-in that refuses as it does. CONTROL=1 installs nothing.
# shellcheck disable=SC1091,SC2154
source "$(dirname "$0")/../../common/common.sh"
source "$common_directory/job_events.sh"
mpicc.mpich -DSTEP_COUNT=100 -I"$common_directory" "$common_directory/result_writer.c" -o "$model"
install "$respare" "$work_directory/respare"
printf '#!/bin/sh\necho "this is another release" >&2\nexit 2\n' > "$work_directory/other-release"
mkdir "$work_directory/case" && cd "$work_directory/case" || exit 2
close_gate 50
timeout 90 ../respare run --ranks 2 --mpi-launcher 'mpiexec.mpich -n 2' --checkpoint-interval 300ms \
    --events ../events.jsonl -- "$model" < /dev/null > ../stdout 2> ../stderr &
launcher_pid=$!
wait_until has_event_count ../events.jsonl epoch_saved 2
[ -n "${CONTROL:-}" ] || install "${OTHER_RESPARE:-$work_directory/other-release}" "$work_directory/respare"
kill -KILL -- "-$(get_rank_node ../events.jsonl 1 pid)"
open_gates
exit_status=0
wait $launcher_pid || exit_status=$?
tail -n 1 ../stderr
echo "status $exit_status, $(wc -l < result.0) of 100 steps"
[ "$exit_status" != 0 ] || [ "$(wc -l < result.0)" != 100 ] || exit 0
echo "THE RECOVERY HAS USED THE OTHER RELEASE"
exit 1
