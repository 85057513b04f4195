#!/bin/bash
# Each job of a campaign exports its own ARCHIVE_NAME. The second job takes the program over and loses its batch host, so an
# agent runs --on-finish, which must get the second script's value. CONTROL=1 keeps the batch host. Needs root.
# shellcheck disable=SC1091,SC2154
source "$(dirname "$0")/../../common/slurm_cluster.sh"
source "$(dirname "$0")/../../common/common.sh"
ISOLATE_NODES=1 start_slurm_cluster 8 KillWait=5
mpicc.mpich -O1 -I"$common_directory" "$common_directory/campaign_model.c" -o "$model"
enter_user_directory campaign
cat > job.sbatch <<SCRIPT
#!/bin/bash
#SBATCH --nodes=4 --exclusive --no-kill --time=10
export ARCHIVE_NAME=archive-\$SLURM_JOB_ID
respare run --ranks 2 --ranks-per-node 1 --parity 1 --checkpoint-interval 1s --events events-\$SLURM_JOB_ID.jsonl "\$@" \\
    --on-finish 'echo \$SLURM_JOB_ID \$RESPARE_EXIT_STATUS \$ARCHIVE_NAME > finished' -- $model 0
SCRIPT
close_gate 20
first_job=$(submit_job job.sbatch)
wait_until 40 has_events "events-$first_job.jsonl" epoch_saved 1 || exit 2
second_job=$(submit_job job.sbatch --take-over)
wait_until 40 has_job_ended "$first_job" || exit 2
wait_until 40 has_events "events-$second_job.jsonl" epoch_saved 1 || exit 2
if [ -z "${CONTROL:-}" ]; then
    host=$(squeue -h -j "$second_job" -o %B)
    signal_nodes KILL "$host"
    scontrol update NodeName="$host" State=DOWN Reason=crashed
fi
open_gates
wait_until 60 test -s finished || { cat slurm-*.out; exit 2; }
echo "expected: $second_job 0 archive-$second_job; got: $(cat finished)"
case $(cat finished) in
    "$second_job 0 archive-$second_job") exit 0 ;;
    "$second_job 0 archive-$first_job") echo "ON-FINISH HAS THE VARIABLES OF THE FIRST SCRIPT"; exit 1 ;;
    *) exit 2 ;;
esac
