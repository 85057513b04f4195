#!/bin/bash
# One script runs two members at once. A second job takes member a over, and member b ends in the first job. Its
# --on-finish command takes 10 s, and must complete. CONTROL=1 omits the take-over.
source "$(dirname "$0")/../../common/slurm_cluster.sh"
source "$(dirname "$0")/../../common/common.sh"
ISOLATE_NODES=1 start_slurm_cluster 6 KillWait=5
mpicc.openmpi -O1 -I"$common_directory" "$common_directory/campaign_model.c" -o "$model"

enter_user_directory ensemble
cat > job.sbatch <<SCRIPT
#!/bin/bash
#SBATCH --nodes=3 --exclusive --no-kill --time=10
for member in \$MEMBERS; do
    mkdir -p \$member
    (cd \$member && GATE_FILE_20=$work_directory/gate-\$member respare run --ranks 2 --ranks-per-node 1 --parity 1 \\
        --checkpoint-interval 1s --events events.jsonl --on-finish 'sleep 10; cp sums.txt archive' "\$@" -- $model 0) &
done
wait
SCRIPT
touch "$work_directory"/gate-{a,b}
first_job=$(MEMBERS='a b' submit_job job.sbatch)
wait_until 30 has_events a/events.jsonl epoch_saved 2 && wait_until 30 has_events b/events.jsonl epoch_saved 2 || exit 2
if [ -z "${CONTROL:-}" ]; then
    MEMBERS=a submit_job job.sbatch --take-over > /dev/null
    wait_until 40 has_events a/events.jsonl job_handed_over 1 || exit 2
fi
rm "$work_directory"/gate-{a,b}
wait_until 50 has_job_ended "$first_job" || exit 2
grep -o '"event":"\(job_finished\|finish_command[a-z_]*\)"' b/events.jsonl
echo "expected: b/archive exists; got: $(ls b | paste -sd ' ')"
[ -e b/archive ]
