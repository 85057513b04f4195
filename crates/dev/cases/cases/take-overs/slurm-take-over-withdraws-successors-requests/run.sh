#!/bin/bash
# Both jobs start without a spare, and request one with --spare-command. The second job's request is still queued when
# the first command ends. CONTROL=1 has no --spare-cancel-command.
source "$(dirname "$0")/../../common/slurm_cluster.sh"
source "$(dirname "$0")/../../common/common.sh"
ISOLATE_NODES=1 start_slurm_cluster 8 KillWait=5 'PartitionName=main Nodes=n[0-5]' 'PartitionName=spares Nodes=n[6-7]'
mpicc.openmpi -O1 -I"$common_directory" "$common_directory/campaign_model.c" -o "$model"

enter_user_directory campaign
options='--ranks 2 --ranks-per-node 1 --parity 1 --spares 1 --checkpoint-interval 1s'
cancel_option="--spare-cancel-command 'scancel --state=PENDING --name=spare-\$RESPARE_JOB_ID'"
[ -z "${CONTROL:-}" ] || cancel_option=
cat > spare.sbatch <<SCRIPT
#!/bin/bash
#SBATCH --nodes=1 --exclusive --no-kill --time=10 --partition=spares
respare run --join $options -- $model 0
SCRIPT
cat > job.sbatch <<SCRIPT
#!/bin/bash
#SBATCH --nodes=3 --exclusive --no-kill --time=10 --partition=main
respare run $options --events events.jsonl "\$@" \\
    --spare-command 'sbatch --job-name=spare-\$RESPARE_JOB_ID spare.sbatch' $cancel_option -- $model 0
SCRIPT
get_spare_count() { run_as_user respare status --json | grep -oP '"spare_count":\K\d+'; }
has_spare() { [ "$(get_spare_count)" = 1 ]; }
close_gate 20
first_job=$(submit_job job.sbatch)
wait_until 30 has_events events.jsonl epoch_saved 2 && wait_until 30 has_spare || exit 2
scontrol update PartitionName=spares State=DOWN
second_job=$(submit_job job.sbatch --take-over)
wait_until 40 has_job_ended "$first_job" && wait_until 10 has_events events.jsonl spare_requested 2 || exit 2
scontrol update PartitionName=spares State=UP
wait_until 30 has_spare || true
spare_count=$(get_spare_count)
squeue -t all -o '%i %j %T'
open_gates
wait_until 30 has_job_ended "$second_job" || exit 2
echo "expected: 1 spare after the take-over; got: $spare_count"
[ "$spare_count" = 1 ]
