#!/bin/bash
# The script pipes stdout to a loop that adds a time to each line, and a second job takes the program over. The take-over's
# own epoch releases more than the pipe holds just before the switch. CONTROL=1 omits the take-over.
source "$(dirname "$0")/../../common/slurm_cluster.sh"
source "$(dirname "$0")/../../common/common.sh"
ISOLATE_NODES=1 start_slurm_cluster 6 KillWait=30
mpicc.openmpi -O1 -I"$common_directory" "$case_directory/model.c" -o "$model"

enter_user_directory campaign
cat > job.sbatch <<SCRIPT
#!/bin/bash
#SBATCH --nodes=3 --exclusive --no-kill --time=10
respare run --ranks 2 --ranks-per-node 1 --parity 1 --checkpoint-interval 1h --events events.jsonl "\$@" -- $model |
    while read -r line; do echo "\$(date +%T) \$line"; done > stdout-\$SLURM_JOB_ID
SCRIPT
is_queue_empty() { [ -z "$(squeue -h)" ]; }
has_last_line() { run_as_user timeout 1 respare tail 2> /dev/null | grep -q 'step 2 line 2499'; }
close_gate 3
first_job=$(submit_job job.sbatch)
wait_until 30 has_last_line || exit 2
if [ -z "${CONTROL:-}" ]; then
    submit_job job.sbatch --take-over > /dev/null
    wait_until 60 has_job_ended "$first_job" || exit 2
fi
open_gates
wait_until 70 is_queue_empty || exit 2
grep -q '"status":"succeeded"' events.jsonl || exit 2
grep -h WARNING slurm-*.out || true
echo "expected: 7500 lines; got: $(cat stdout-* | wc -l); logs of the ranks: $(find . -name 'rank-*.log' | wc -l)"
[ "$(cat stdout-* | wc -l)" = 7500 ]
