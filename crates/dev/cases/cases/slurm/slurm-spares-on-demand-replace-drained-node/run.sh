#!/bin/bash
# A job with --spares-on-demand starts without a spare, and its request outlasts --spare-timeout in the queue. Once that
# spare has joined, Slurm sets a worker to DRAIN, and then the spare's job gets a shorter time limit.
# The job leaves CPUs of its hosts free, which no spare may use.
# The script must run once, and the result must be that of srun. Needs root.
# shellcheck disable=SC1091,SC2154,SC2016
export CLUSTER_TIMEOUT=240
source "$(dirname "$0")/../../common/slurm_cluster.sh"
source "$(dirname "$0")/../../common/common.sh"
mpicc.mpich -O1 -I"$common_directory" "$common_directory/segmented_model.c" -o "$model" || exit 2
start_slurm_cluster 5 'PartitionName=ocean Nodes=ALL' SelectType=select/cons_tres SelectTypeParameters=CR_Core || exit 2
scontrol update NodeName=n3,n4 State=DRAIN Reason=busy || exit 2
enter_user_directory 'launch $HOME'"'"
cat > job.sbatch <<SCRIPT
#!/bin/bash
#SBATCH --nodes=3 --partition=ocean --time=30 --ntasks-per-node=2 --no-kill --output=job.out
# The reference must repeat few steps, because its ranks spin on shared CPUs.
export STEP_MICROSECONDS=500000 RESTART_STEP_COUNT=0
echo before >> script.log
respare run --ranks 2 --parity 1 --spares 1 --spares-on-demand --spare-timeout 5s --ranks-per-node 1 \\
    --stop-margin 10m --checkpoint-interval 300ms --events events.jsonl -- $model 'an argument; with \$(syntax)'
echo "after \$?" >> script.log
mkdir plain && LAST_STEP=\$(wc -l < history.txt) STEP_MICROSECONDS=0 srun --chdir=plain --mpi=pmi2 --nodes=1 --ntasks=2 $model
SCRIPT
submit_job job.sbatch
wait_until 30 has_events events.jsonl spare_requested 3 || { cat job.out; exit 1; }
queued=$(squeue -h -t PENDING -o '%P %D %l')
[ "$queued" = "ocean 1 30:00" ] || { echo "expected one request for 30 minutes in the partition ocean; got: $queued"; exit 1; }

scontrol update NodeName=n3 State=RESUME || exit 2
wait_until 30 grep -q '"role":"spare"' events.jsonl || exit 1
worker=$(list_hosts events.jsonl worker | tail -n 1)
scontrol update NodeName="$worker" State=DRAIN Reason=service || exit 2
# is_worker_replaced NEW_HOST RECOVERY_COUNT
# shellcheck disable=SC2317
is_worker_replaced() { list_hosts events.jsonl worker | grep -x "$1" > /dev/null && has_events events.jsonl recovery_completed "$2"; }
wait_until 60 is_worker_replaced n3 1 || exit 1
scontrol update JobId="$(squeue -h -w n3 -o %A)" TimeLimit=19 && scontrol update NodeName=n4 State=RESUME || exit 2
wait_until 90 is_worker_replaced n4 2 || exit 1
run_as_user respare stop --signal USR1 || exit 2
wait_until 30 sh -c '[ -z "$(squeue -h)" ]' || { squeue; squeue --steps; tail script.log job.out; exit 1; }
[ "$(xargs < script.log)" = "before after 0" ] || { echo "expected one run of the script; got: $(xargs < script.log)"; exit 1; }
cmp history.txt plain/history.txt
