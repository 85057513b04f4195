#!/bin/bash
# With `--checkpoint-interval never`, a worker dies after 20 steps. The program, which has no handler, starts again, and gets SIGTERM
# after 100 steps. It must end with status 143. CONTROL=1 kills no worker.
# shellcheck disable=SC1091,SC2154
source "$(dirname "$0")/../../common/common.sh"
source "$common_directory/job_events.sh"
mpicc.openmpi -O1 "$case_directory/model.c" -o "$model"
mkdir "$work_directory/launch" && cd "$work_directory/launch" || exit 2
events=$work_directory/events.jsonl stderr_path=$work_directory/stderr generation=0
OMPI_MCA_mpi_yield_when_idle=1 "$respare" run --ranks 3 --parity 1 --spares 1 --checkpoint-interval never --events "$events" \
    -- "$model" > /dev/null 2> "$stderr_path" &
trap 'kill -HUP $! 2> /dev/null || true; wait; rm -rf "$work_directory"' EXIT
wait_until grep -q "generation 0] step 20$" "$stderr_path"
[ -n "${CONTROL:-}" ] || { kill_together "-$(get_rank_node "$events" 2 pid)"; generation=1; }
wait_until grep -q "generation $generation] step 100$" "$stderr_path"
kill -TERM $!
wait_until has_event_count "$events" signal_forwarded 1
# 600 steps take over 30 s, after which Slurm would send SIGKILL.
until has_event_count "$events" job_finished 1; do
    if grep -q "] step 700$" "$stderr_path"; then
        echo "WRONG: the ranks have not received SIGTERM within 600 steps"
        exit 1
    fi
    sleep 0.1
done
status=0
wait $! || status=$?
echo "expected status 143; got $status"
[ "$status" = 143 ] || exit 2
