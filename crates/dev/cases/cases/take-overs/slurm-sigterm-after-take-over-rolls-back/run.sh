#!/bin/bash
# Three epochs after a take-over, a program without a SIGTERM handler writes a file, and its job is cancelled.
# CONTROL=1 omits the take-over.
source "$(dirname "$0")/../../common/slurm_cluster.sh"
source "$(dirname "$0")/../../common/common.sh"
ISOLATE_NODES=1 start_slurm_cluster 8 KillWait=10
mpicc.openmpi -O1 -I"$common_directory" "$case_directory/model.c" -o "$model"

enter_user_directory campaign
cat > job.sbatch <<SCRIPT
#!/bin/bash
#SBATCH --nodes=4 --exclusive --no-kill --time=10
respare run --ranks 2 --ranks-per-node 1 --parity 1 --checkpoint-interval 6s --events events-\$SLURM_JOB_ID.jsonl \\
    --on-finish 'echo \$RESPARE_EXIT_STATUS > finished' "\$@" -- $model
SCRIPT
close_gate 3
export GATE_FILE_2=$work_directory/first-gate
touch "$GATE_FILE_2"
job=$(submit_job job.sbatch)
wait_until 30 has_events "events-$job.jsonl" epoch_saved 1 || exit 2
[ -n "${CONTROL:-}" ] || job=$(submit_job job.sbatch --take-over)
wait_until 60 has_events "events-$job.jsonl" epoch_saved 3 || exit 2
rm "$GATE_FILE_2"
wait_until 10 grep -q 'the restart is written' "slurm-$job.out" || exit 2
# The repeated step takes longer than KillWait, as a whole interval of work does.
touch "$GATE_FILE_2"
scancel "$job"
wait_until 40 has_job_ended "$job" || exit 2
grep 'signal\|SIGTERM\|resumes\|job finished' "slurm-$job.out"
actual="--on-finish got $(cat finished 2> /dev/null || echo nothing), $(ls restart 2> /dev/null || echo 'no restart')"
expected='--on-finish got 143, restart'
echo "expected: $expected; got: $actual"
[ "$actual" = "$expected" ]
