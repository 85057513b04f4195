#!/bin/bash
# The script has `respare run ... | tee log`, and scancel or the time limit sends SIGTERM to all of its processes. The lines
# that the ranks have printed before that must be in some file, as under srun. CONTROL=1 redirects stdout without tee.
# shellcheck disable=SC1091,SC2154
source "$(dirname "$0")/../../common/slurm_cluster.sh"
source "$(dirname "$0")/../../common/common.sh"
start_slurm_cluster 3 KillWait=90
mpicc.mpich -O1 -I"$common_directory" "$case_directory/model.c" -o "$model"

enter_user_directory launch
redirection='| tee log'
[ -z "${CONTROL:-}" ] || redirection='> log'
cat > job.sbatch <<SCRIPT
#!/bin/bash
#SBATCH --nodes=3 --exclusive --no-kill --time=10
respare run --ranks 2 --ranks-per-node 1 --parity 1 --checkpoint-interval 1h --failure-timeout 20s \\
    --events events.jsonl -- $model $redirection
SCRIPT
# /proc lists only the processes of this script's PID namespace.
has_tee_exited() { ! pgrep -x -r D,R,S,T tee > /dev/null; }
export GATE_FILE_1=$work_directory/first-gate
touch "$GATE_FILE_1"
close_gate 2
job=$(submit_job job.sbatch)
wait_until 60 has_events events.jsonl epoch_saved 1 || exit 2
rm "$GATE_FILE_1"
wait_until 30 grep -qs 'rank 0 has printed its lines' "slurm-$job.out" || exit 2
scancel "$job"
wait_until 30 has_tee_exited || exit 2
open_gates
wait_until 60 has_job_ended "$job" || exit 2
grep -q '"status":"succeeded"' events.jsonl || exit 2
line_count=$(grep -rh '^rank . result ' . | sort -u | wc -l)
tail -n 3 "slurm-$job.out"
[ "$line_count" = 200 ] || { echo "WRONG: expected 200 lines of stdout in the log or the ranks' logs; got $line_count"; exit 1; }
echo RIGHT
