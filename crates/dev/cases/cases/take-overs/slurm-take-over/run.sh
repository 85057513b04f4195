#!/bin/bash
# A program passes through three Slurm jobs. The second loses its batch host before the take-over, and the third after it.
CLUSTER_TIMEOUT=400
source "$(dirname "$0")/../../common/slurm_cluster.sh"
source "$(dirname "$0")/../../common/common.sh"
ISOLATE_NODES=1 start_slurm_cluster 8 KillWait=5
mpicc.openmpi -O1 -I"$common_directory" "$common_directory/campaign_model.c" -o "$model"
mkdir "$work_directory/reference"
(cd "$work_directory/reference" && "$respare" run --ranks 2 -- "$model" 0 > stdout 2> /dev/null) || exit 2

enter_user_directory campaign
cat > job.sbatch <<SCRIPT
#!/bin/bash
#SBATCH --nodes=4 --exclusive --no-kill --time=10
respare run --ranks 2 --parity 1 --spares 1 --checkpoint-interval 1s --events events-\$SLURM_JOB_ID.jsonl "\$@" \\
    --on-finish 'echo \$SLURM_JOB_ID \$RESPARE_EXIT_STATUS \$(wc -l < sums.txt) >> finished' -- $model 0 > stdout-\$SLURM_JOB_ID
echo \$SLURM_JOB_ID >> continued
SCRIPT
crash_batch_host() {
    local host
    host=$(squeue -h -j "$1" -o %B)
    signal_nodes KILL "$host"
    scontrol update NodeName="$host" State=DOWN Reason=crashed
}
require() { wait_until 60 "$@" || { tail -n 30 slurm-*.out; exit 1; }; }

for step in 20 40; do export "GATE_FILE_$step=$work_directory/gate-$step"; touch "$work_directory/gate-$step"; done
first_job=$(submit_job job.sbatch)
require grep -qs 'step 18:' "stdout-$first_job"
second_job=$(submit_job job.sbatch --take-over)
require has_job_ended "$first_job"
rm "$GATE_FILE_20"
require grep -q 'rank 1 step 38:' "stdout-$second_job"
diff <(cat "stdout-$first_job" "stdout-$second_job" | head -n 76) <(head -n 76 ../reference/stdout)
[ "$(cat events-*.jsonl | grep -c recovery_started)" = 1 ]

crash_batch_host "$second_job"
third_job=$(submit_job job.sbatch --take-over)
require has_job_ended "$second_job"
require has_events "events-$third_job.jsonl" epoch_saved 1
crash_batch_host "$third_job"
rm "$GATE_FILE_40"
require has_job_ended "$third_job"
cmp sums.txt ../reference/sums.txt
echo "$third_job 0 60" | diff - finished
has_events "events-$third_job.jsonl" finish_command_ended 1
[ ! -e continued ]
