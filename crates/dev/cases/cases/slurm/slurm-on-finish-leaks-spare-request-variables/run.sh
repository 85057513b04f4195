#!/bin/bash
# Spares on demand replace all nodes of a job, so one of them runs --on-finish, which submits the next job of the chain with
# a successor. That successor must take the next job over. CONTROL=1 loses no node. Needs root.
# shellcheck disable=SC1091,SC2154,SC2317
export CLUSTER_TIMEOUT=240
source "$(dirname "$0")/../../common/slurm_cluster.sh"
source "$(dirname "$0")/../../common/common.sh"
ISOLATE_NODES=1 start_slurm_cluster 10 KillWait=5
mpicc.mpich -O1 -I"$common_directory" "$common_directory/campaign_model.c" -o "$model"
enter_user_directory launch
options="--ranks 2 --ranks-per-node 1 --parity 1 --checkpoint-interval 1s --output-directory results --continue"
cat > first.sbatch <<SCRIPT
#!/bin/bash
#SBATCH --nodes=3 --exclusive --no-kill --no-requeue --time=10
respare run $options --spares 1 --spares-on-demand --events first.jsonl \\
    --on-finish 'sbatch next.sbatch' -- $model 0
SCRIPT
cat > next.sbatch <<SCRIPT
#!/bin/bash
#SBATCH --nodes=3 --exclusive --no-kill --time=10 --output=next.out --open-mode=append
[ \$# = 1 ] || sbatch --parsable --hold next.sbatch --take-over > successor
GATE_FILE_20=$work_directory/next-gate respare run $options --events next.jsonl "\$@" -- $model 0
echo \$? > status\$1
SCRIPT
touch "$work_directory/next-gate"
close_gate 20
first_job=$(submit_job first.sbatch)
wait_until 40 has_events first.jsonl epoch_saved 1 || exit 2
is_protected() {
    run_as_user respare status --output-directory results > status.txt 2>&1 && ! grep -q " $1 " status.txt &&
        grep -q 'every stripe survives 1' status.txt && grep -q '^Spares *1' status.txt && [ "$(grep -c voter status.txt)" = 3 ]
}
wait_until 40 is_protected none || exit 2
for host in $([ -n "${CONTROL:-}" ] || scontrol show hostnames "$(squeue -h -j "$first_job" -o %N)" | tac); do
    signal_nodes KILL "$host"
    [ "$host" = "$(squeue -h -j "$first_job" -o %B)" ] || wait_until 60 is_protected "$host" || { cat status.txt; exit 2; }
    scontrol update NodeName="$host" State=DOWN Reason=crashed
done
open_gates
wait_until 90 has_events next.jsonl epoch_saved 1 || { squeue; cat ./*.out; exit 2; }
scontrol release "$(cat successor)"
is_decided() { [ -s status--take-over ] || has_events next.jsonl job_taken_over 1; }
wait_until 60 is_decided || { cat next.out; exit 2; }
if has_events next.jsonl job_taken_over 1; then exit 0; fi
tail -n 5 next.out
grep -q 'the job that requested this spare has ended' next.out || exit 2
echo "TAKE-OVER HAS INHERITED A SPARE REQUEST, and has exited with $(cat status--take-over)"
exit 1
