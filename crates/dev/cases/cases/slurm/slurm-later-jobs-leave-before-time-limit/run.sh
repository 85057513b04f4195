#!/bin/bash
# Two later Slurm jobs reach their --stop-margin: one whose node has joined and become a worker, and a --take-over that
# has not got the job. Their nodes must leave without a signal to the program, which must match mpiexec. Needs root.
# shellcheck source-path=SCRIPTDIR disable=SC2154,SC2016
export CLUSTER_TIMEOUT=300
source "$(dirname "$0")/../../common/slurm_cluster.sh"
source "$(dirname "$0")/../../common/common.sh"
mpicc.mpich -O1 -I"$common_directory" "$common_directory/segmented_model.c" -o "$model"
start_slurm_cluster 7
enter_user_directory launch
export LAST_STEP=20 RESTART_STEP_COUNT=0
mkdir plain "$work_directory/bin"
(cd plain && mpiexec.mpich -n 2 "$model" > /dev/null) || exit 2
# This squeue delays the query of the time limit, so a job reaches its margin when the file `margin` exists.
cat > "$work_directory/bin/squeue" <<SCRIPT
#!/bin/bash
while [[ \$* = *'%S %e'* && ! -e $PWD/margin ]]; do sleep 0.05; done
exec $(command -v squeue) "\$@"
SCRIPT
chmod +x "$work_directory/bin/squeue"
PATH=$work_directory/bin:$PATH
cat > job.sbatch <<SCRIPT
#!/bin/bash
#SBATCH --exclusive --no-kill --time=30
respare run --ranks 2 --ranks-per-node 1 --parity 1 --spares 0 --stop-signal USR1 --checkpoint-interval 1h \\
    --failure-timeout 10s --events events.jsonl "\$@" -- $model
SCRIPT
# shellcheck disable=SC2317
has_spares() { [ "$(grep -c '"role":"spare"' events.jsonl)" -ge "$1" ]; }
require() { wait_until 40 "$@" || { tail -n 30 slurm-*.out; exit 1; }; }

close_gate 10
main_job=$(submit_job --nodes=3 job.sbatch)
require has_events events.jsonl epoch_saved 1
short_job=$(submit_job --nodes=1 job.sbatch --join --stop-margin 1h)
require has_spares 1
# The agent that answers can learn of the spare after the event log.
require run_as_user respare drain "$(grep -oP '"rank_started","rank":1,"node":\K[0-9]+' events.jsonl)"
require has_events events.jsonl recovery_completed 1
long_job=$(submit_job --nodes=1 job.sbatch --join)
require has_spares 2
touch margin
require has_job_ended "$short_job"
require has_events events.jsonl recovery_completed 2
list_hosts events.jsonl worker | grep -x "$(squeue -h -j "$long_job" -o %N)"

# A stopped rank prevents the epoch that a take-over begins with.
rank_pid=$(grep rank_started events.jsonl | tail -n 1 | grep -oP '"pid":\K\d+')
kill -STOP "$rank_pid"
take_over_job=$(submit_job --nodes=3 job.sbatch --take-over --stop-margin 1h)
require has_job_ended "$take_over_job"
kill -CONT "$rank_pid"
open_gates
require has_job_ended "$main_job"
cmp history.txt plain/history.txt
actual="$(get_job_state "$main_job") $(grep node_fenced events.jsonl | grep -oP '"reason":"\K[^"]*' | sort -u | xargs)"
actual+=" $(grep -c 'after 0 signals' "slurm-$main_job.out")"
echo "expected: COMPLETED drained 2; got: $actual"
[ "$actual" = "COMPLETED drained 2" ]
