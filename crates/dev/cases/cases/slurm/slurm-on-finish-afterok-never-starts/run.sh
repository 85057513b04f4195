#!/bin/bash
# The chain of docs/getting-started.md: the lines after `respare run` are the --on-finish script, which submits the next
# segment with --dependency=afterok. The first job loses its batch host. CONTROL=1 crashes another node.
# The script's last line is read from the manual, so a corrected manual passes too.
source "$(dirname "$0")/../../common/slurm_cluster.sh"
source "$(dirname "$0")/../../common/common.sh"
ISOLATE_NODES=1 start_slurm_cluster 5 KillWait=5
mpicc.openmpi -O1 -I"$common_directory" "$common_directory/campaign_model.c" -o "$model"
manual=${RESPARE_SOURCE_DIRECTORY:-$build_directory/../..}/docs/getting-started.md
submission=$(grep -o 'sbatch [^;]*job\.sbatch; fi' "$manual" | tail -n 1) || exit 2

enter_user_directory experiment
cat > job.sbatch <<SCRIPT
#!/bin/bash
#SBATCH --nodes=4 --exclusive --time=10 --no-kill
set -e
respare run --ranks 2 --ranks-per-node 1 --parity 1 --checkpoint-interval 1s --events events-\$SLURM_JOB_ID.jsonl \\
    --on-finish ./archive.sh -- $model 0
SCRIPT
cat > archive.sh <<SCRIPT
#!/bin/bash
segment=\$((\$(ls -d segment-* 2>/dev/null | wc -l) + 1))
mkdir segment-\$segment
mv sums.txt segment-\$segment/
if [ \$segment -lt 2 ]; then $submission
SCRIPT
chmod +x archive.sh
close_gate 20
job=$(submit_job job.sbatch)
wait_until 40 grep -qs 'step 18:' "slurm-$job.out" || exit 2
host=$(squeue -h -j "$job" -o %B)
[ -z "${CONTROL:-}" ] || host=$(list_hosts "events-$job.jsonl" worker | grep -vx "$host" | head -n 1)
signal_nodes KILL "$host"
scontrol update NodeName="$host" State=DOWN Reason=crashed
open_gates
wait_until 40 test -e segment-1/sums.txt || exit 2
wait_until 30 has_job_ended "$job" || exit 2

is_chain_decided() { test -e segment-2/sums.txt || squeue -h -o %r | grep -q DependencyNeverSatisfied; }
wait_until 30 is_chain_decided || true
squeue -t all -o '%i %T %r'
echo "expected: segment-1 segment-2; got:" segment-*
[ -e segment-2/sums.txt ]
