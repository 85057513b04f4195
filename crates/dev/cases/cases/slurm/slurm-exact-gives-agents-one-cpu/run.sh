#!/bin/bash
# Needs root. The job has 4 tasks per node and 900 MB per CPU, and its environment has SLURM_EXACT=1. The step of each
# agent must get what srun gives the 4 tasks. CONTROL=1 omits the variable.
source "$(dirname "$0")/../../common/slurm_cluster.sh"
source "$(dirname "$0")/../../common/common.sh"
mpicc.mpich -O1 -I"$common_directory" "$common_directory/result_writer.c" -o "$model"
start_slurm_cluster 3 SelectType=select/cons_tres SelectTypeParameters=CR_CPU_Memory "NodeName=DEFAULT RealMemory=4000" || exit 2
enter_user_directory launch
[ -n "${CONTROL:-}" ] || export SLURM_EXACT=1
close_gate 20
cat > job.sbatch <<SCRIPT
#!/bin/sh
#SBATCH --nodes=3 --ntasks-per-node=4 --mem-per-cpu=900 --no-kill --output=job.out
${SLURM_EXACT:+export SLURM_EXACT=1}
srun --nodes=1 --ntasks=4 sh -c 'scontrol show step \$SLURM_JOB_ID.\$SLURM_STEP_ID' > plain-step
respare run --ranks 4 --parity 1 --spares 1 --events events.jsonl -- $model
SCRIPT
job=$(submit_job job.sbatch)
wait_until 60 has_events events.jsonl rank_started 4 || { cat job.out; exit 2; }
list_resources() { grep -oP 'TRES=\Kcpu=\d+,mem=\w+' | sort -u | xargs; }
expected=$(list_resources < plain-step) actual=$(scontrol show step | grep -A 3 'Name=respare ' | list_resources)
open_gates
wait_until 40 has_job_ended "$job" || exit 2
echo "resources of 4 ranks: expected $expected; got $actual"
[ -n "$expected" ] || exit 2
[ "$actual" = "$expected" ]
