#!/bin/bash
# The site gives each Slurm job its own TMPDIR on the local disks. The ranks have a scratch file there, and a second job
# takes the program over. Users may create directories on those disks. CONTROL=1 gives all jobs the same TMPDIR.
# With LOCAL_DISK_MODE=755 they may not, so the second job must be refused before the switch, and the first must complete.
source "$(dirname "$0")/../../common/slurm_cluster.sh"
source "$(dirname "$0")/../../common/common.sh"
local_disk=/mnt
job_directory=$local_disk/job-${CONTROL:+shared}
[ -n "${CONTROL:-}" ] || job_directory+='$SLURM_JOB_ID'
printf '#!/bin/sh\n/usr/bin/install -d -o nobody -m 700 %s\n' "$job_directory" > "$work_directory/prolog"
printf '#!/bin/sh\necho export TMPDIR=%s\n' "$job_directory" > "$work_directory/task-prolog"
chmod 755 "$work_directory"/*prolog
NODE_SETUP_COMMAND="mount -t tmpfs -o mode=${LOCAL_DISK_MODE:-1777} tmpfs $local_disk"
ISOLATE_NODES=1 start_slurm_cluster 8 KillWait=5 "Prolog=$work_directory/prolog" PrologFlags=Alloc "TaskProlog=$work_directory/task-prolog"
mpicc.openmpi -O1 -I"$common_directory" "$case_directory/model.c" -o "$model"

enter_user_directory campaign
cat > job.sbatch <<SCRIPT
#!/bin/bash
#SBATCH --nodes=4 --exclusive --no-kill --time=10
respare run --ranks 2 --ranks-per-node 1 --parity 1 --checkpoint-interval 1s --events events-\$SLURM_JOB_ID.jsonl "\$@" \\
    -- $model >> stdout
echo \$? > status
SCRIPT
is_queue_empty() { [ -z "$(squeue -h)" ]; }
close_gate 20
first_job=$(submit_job job.sbatch)
wait_until 40 has_events "events-$first_job.jsonl" epoch_saved 2 || exit 2
second_job=$(submit_job job.sbatch --take-over)
is_refused=; [ -n "${CONTROL:-}" ] || [ "${LOCAL_DISK_MODE:-}" != 755 ] || is_refused=1
ending_job=$first_job expected_state=CANCELLED
[ -z "$is_refused" ] || ending_job=$second_job expected_state=COMPLETED
wait_until 40 has_job_ended "$ending_job" || true
if [ -n "$is_refused" ]; then
    grep "keep the TMPDIR $local_disk/job-$first_job" "slurm-$second_job.out" || { echo "WRONG: no refusal names TMPDIR"; exit 1; }
    grep 'belongs to this Slurm job' "slurm-$first_job.out" || { echo "WRONG: the first job has no warning"; exit 1; }
    [ "$(cat status)" = 2 ] || { echo "WRONG: the second job has status $(cat status), expected 2"; exit 1; }
fi
open_gates
wait_until 30 is_queue_empty || true
grep 'taken the job over\|error\|job finished' "slurm-$second_job.out" || true
actual="status $(cat status || true), $(cat stdout)" expected="status 0, 40 lines"
echo "expected: $expected; got: $actual"
[ "$actual" = "$expected" ] && [ "$(get_job_state "$first_job")" = "$expected_state" ]
