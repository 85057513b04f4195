#!/bin/bash
# The model writes a restart at each SIGUSR1, and continues. A node of a spare job has a role when that job
# reaches its --stop-margin, 15 s before the main job does. CONTROL=1 gives the spare job no margin.
# shellcheck source-path=SCRIPTDIR disable=SC2119,SC2154,SC2016
source "$(dirname "$0")/../../common/slurm_cluster.sh"
source "$(dirname "$0")/../../common/common.sh"
start_slurm_cluster 4
mpicc.openmpi -O1 -I"$common_directory" "$case_directory/model.c" -o "$model"
enter_user_directory protected
printf '%s\n' '#!/bin/bash' '#SBATCH --exclusive --no-kill --time=2' \
    "respare run --ranks 2 --ranks-per-node 1 --parity 1 --stop-signal USR1 --events events.jsonl \"\$@\" -- $model" > job.sbatch
job=$(submit_job --nodes=3 job.sbatch --stop-margin 85s)
spare_margin=100s expected_count=2
[ -z "${CONTROL:-}" ] || spare_margin=0s expected_count=1
submit_job --nodes=1 job.sbatch --join --stop-margin $spare_margin > /dev/null
wait_until 15 has_events events.jsonl epoch_saved 1 || exit 2
wait_until 15 grep -q '"role":"spare"' events.jsonl || exit 2
run_as_user respare drain "$(grep -oP '"rank_started","rank":1,"node":\K[0-9]+' events.jsonl)" || exit 2
list_hosts events.jsonl worker | grep -qx n3 || exit 2
count_signals() { cat slurm-*.out | grep -c 'model received' || true; }
end_time=$(SLURM_TIME_FORMAT=%s squeue -h -j "$job" -o %e)
has_result() { [[ $(count_signals) = "$expected_count" || $EPOCHSECONDS -gt $((end_time - 75)) ]]; }
wait_until 60 has_result
echo "expected: $expected_count signals; got: $(count_signals)"
[ "$(count_signals)" = $expected_count ]
