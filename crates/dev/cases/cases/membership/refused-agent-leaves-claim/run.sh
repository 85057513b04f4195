#!/bin/bash
# An agent has the seeds and the secret of a running job, and another --output-directory. After that job
# has ended, a new job uses the agent's directory. CONTROL=1 omits the agent.
# shellcheck source-path=SCRIPTDIR disable=SC2154
source "$(dirname "$0")/../../common/common.sh"
source "$(dirname "$0")/../../common/job_events.sh"
mpicc.openmpi -DSTEP_COUNT=400 -I"$common_directory" "$common_directory/result_writer.c" -o "$model"
mkdir "$work_directory/case" && cd "$work_directory/case" || exit 2
"$respare" run --ranks 2 --output-directory first --events ../events.jsonl -- "$model" < /dev/null &> /dev/null &
launcher_pid=$!
wait_until has_event_count ../events.jsonl epoch_saved 1
seed=$(grep -oPm 1 '"address":"\K[^"]+' ../events.jsonl)
[ -n "${CONTROL:-}" ] || timeout 20 "$respare" agent --ranks 2 --output-directory second --seeds "$seed" --listen 127.0.0.1:0 \
    --secret-file first/.respare/secret -- "$model" < /dev/null || true
wait $launcher_pid || exit 2
exit_status=0
STEP_MICROSECONDS=0 "$respare" run --ranks 2 --output-directory second -- "$model" < /dev/null || exit_status=$?
echo "expected: status 0; got: status $exit_status"
[ $exit_status = 0 ]
