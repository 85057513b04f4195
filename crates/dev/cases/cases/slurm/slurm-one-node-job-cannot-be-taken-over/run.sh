#!/bin/bash
# A job of one exclusive node is taken over by the same script, which Slurm starts on another node.
# CONTROL=1 gives both jobs 3 nodes. --unrecoverable-timeout only shortens the failure, from 120 s.
source "$(dirname "$0")/../../common/slurm_cluster.sh"
source "$(dirname "$0")/../../common/common.sh"
ISOLATE_NODES=1 start_slurm_cluster 6 KillWait=5
mpicc.openmpi -O1 -I"$common_directory" "$common_directory/campaign_model.c" -o "$model"

enter_user_directory campaign
cat > job.sbatch <<SCRIPT
#!/bin/bash
#SBATCH --nodes=$([ -n "${CONTROL:-}" ] && echo 3 || echo 1) --exclusive --no-kill --time=10
respare run --ranks 2 --parity 1 --unrecoverable-timeout 15s --checkpoint-interval 1s --events events-\$SLURM_JOB_ID.jsonl \\
    --spares 0 "\$@" -- $model 0
echo \$? > status-\$SLURM_JOB_ID
SCRIPT
close_gate 20
first_job=$(submit_job job.sbatch)
wait_until 30 has_events "events-$first_job.jsonl" epoch_saved 2 || exit 2
second_job=$(submit_job job.sbatch --take-over)
has_either_job_ended() { has_job_ended "$first_job" || has_job_ended "$second_job"; }
wait_until 50 has_either_job_ended || true
open_gates
wait_until 30 has_job_ended "$second_job" && wait_until 30 has_job_ended "$first_job" || exit 2
tail -n 1 "slurm-$second_job.out"
actual="the first job is $(get_job_state "$first_job"), the second has status $(cat "status-$second_job")"
expected="the first job is CANCELLED, the second has status 0"
echo "expected: $expected; got: $actual"
[ "$actual" = "$expected" ]
