#!/bin/bash
# srun starts the agents in an environment without Slurm's commands, as in a container. An earlier job in that directory was
# killed, and has left the queue. The next job must run. CONTROL=1 lets the earlier job succeed. Needs root.
# shellcheck disable=SC1091,SC2154,SC2317
source "$(dirname "$0")/../../common/slurm_cluster.sh"
source "$(dirname "$0")/../../common/common.sh"
ISOLATE_NODES=1 start_slurm_cluster 3
mpicc.mpich -O1 -I"$common_directory" "$case_directory/model.c" -o "$model"
mkdir "$work_directory/container"
ln -s /usr/bin/* "$work_directory/container"
rm -f "$work_directory"/container/{squeue,scontrol,sinfo,scancel,srun,sbatch}
enter_user_directory launch
cat > job.sbatch <<SCRIPT
#!/bin/bash
#SBATCH --nodes=3 --exclusive --no-kill --time=10
srun --ntasks-per-node=1 --no-kill --kill-on-bad-exit=0 --wait=0 --cpu-bind=none --mpi=none --output=%j-%t.log \\
    env PATH=$work_directory/container $respare agent --ranks 2 --parity 1 --spares 0 --checkpoint-interval 1s --interface eth0 \\
    --events events-\$SLURM_JOB_ID.jsonl -- $model "\$1"
SCRIPT
if [ -n "${CONTROL:-}" ]; then
    first_job=$(submit_job job.sbatch short)
else
    first_job=$(submit_job job.sbatch first)
    wait_until 40 has_events "events-$first_job.jsonl" epoch_saved 1 || { cat ./*.log; exit 2; }
    mapfile -t agent_pids < <(sed -nE 's/.*"node_started".*"pid":([0-9]+).*/\1/p' "events-$first_job.jsonl")
    kill -STOP "${agent_pids[@]}"
    kill -KILL "${agent_pids[@]}"
fi
wait_until 40 has_job_ended "$first_job" || exit 2
second_job=$(submit_job job.sbatch next)
has_error() { grep -s 'cannot run squeue' "$second_job"-?.log | grep -vi warn; }
has_result() { has_error || has_job_ended "$second_job"; }
wait_until 60 has_result || exit 2
if grep -q 'final value' "$second_job"-?.log; then exit 0; fi
cat "$second_job"-?.log
has_error || exit 2
echo "AGENT HAS EXITED FOR LACK OF SQUEUE"
exit 1
