#!/bin/bash
# The manual's campaign script runs respare in the background and waits for it, so that a trap can act on SIGTERM.
# Its `scancel`, which is read from the manual, must not end the job that has taken the program over.
# CONTROL=1 omits the trap.
source "$(dirname "$0")/../../common/slurm_cluster.sh"
source "$(dirname "$0")/../../common/common.sh"
ISOLATE_NODES=1 start_slurm_cluster 6 KillWait=5
mpicc.openmpi -O1 -I"$common_directory" "$common_directory/campaign_model.c" -o "$model"

enter_user_directory campaign
manual=${RESPARE_SOURCE_DIRECTORY:-$build_directory/../..}/docs/getting-started.md
cancellation=$(grep '^scancel .*next_job' "$manual") || exit 2

trap_line="trap 'echo terminated >&2' TERM"
[ -z "${CONTROL:-}" ] || trap_line=
cat > job.sbatch <<SCRIPT
#!/bin/bash
#SBATCH --nodes=3 --exclusive --time=10 --no-kill
$trap_line
next_job=\$(sbatch --parsable --begin=now+10hours job.sbatch --take-over) || exit

respare run --ranks 2 --ranks-per-node 1 --parity 1 --checkpoint-interval 1s --events events-\$SLURM_JOB_ID.jsonl "\$@" -- $model 0 &
wait \$!
status=\$?

$cancellation
exit \$status
SCRIPT
close_gate 20
first_job=$(submit_job job.sbatch)
wait_until 30 has_events "events-$first_job.jsonl" epoch_saved 2 || exit 2
second_job=$(squeue -h -t PENDING -o %A)
scontrol update JobId="$second_job" StartTime=now
wait_until 40 has_job_ended "$first_job" || exit 2
has_events "events-$second_job.jsonl" job_taken_over 1 || exit 2
open_gates
wait_until 40 has_job_ended "$second_job" || exit 2
tail -n 2 "slurm-$second_job.out"
actual="$(get_job_state "$second_job"), $(wc -l < sums.txt) steps"
expected="COMPLETED, 60 steps"
echo "expected: $expected; got: $actual"
[ "$actual" = "$expected" ]
