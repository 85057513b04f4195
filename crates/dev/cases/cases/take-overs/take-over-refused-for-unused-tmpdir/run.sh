#!/bin/bash
# The site gives each job its own TMPDIR below a directory that only root may write. The program never uses TMPDIR. The first
# job's TMPDIR is absent for the second job, which must still take the program over. CONTROL=1 gives both the same TMPDIR.
# Needs root.
# shellcheck disable=SC1091,SC2154,SC2016
source "$(dirname "$0")/../../common/slurm_cluster.sh"
source "$(dirname "$0")/../../common/common.sh"
local_disk=/mnt
job_directory=$local_disk/job-'$SLURM_JOB_ID'
[ -z "${CONTROL:-}" ] || job_directory=$local_disk/user
printf '#!/bin/sh\n/usr/bin/install -d -o nobody -m 700 %s\n' "$job_directory" > "$work_directory/prolog"
printf '#!/bin/sh\necho export TMPDIR=%s\n' "$job_directory" > "$work_directory/task-prolog"
chmod 755 "$work_directory"/*prolog
NODE_SETUP_COMMAND="mount -t tmpfs -o mode=755 tmpfs $local_disk" ISOLATE_NODES=1 start_slurm_cluster 6 KillWait=5 \
    "Prolog=$work_directory/prolog" PrologFlags=Alloc "TaskProlog=$work_directory/task-prolog"
mpicc.openmpi -O1 -I"$common_directory" "$common_directory/campaign_model.c" -o "$model"

enter_user_directory campaign
cat > job.sbatch <<SCRIPT
#!/bin/bash
#SBATCH --nodes=3 --exclusive --no-kill --time=10
respare run --ranks 2 --ranks-per-node 2 --parity 1 --checkpoint-interval 1s --events events-\$SLURM_JOB_ID.jsonl "\$@" -- $model 0
SCRIPT
close_gate 20
first_job=$(submit_job job.sbatch)
wait_until 40 has_events "events-$first_job.jsonl" epoch_saved 2 || exit 2
second_job=$(submit_job job.sbatch --take-over)
is_take_over_decided() { has_job_ended "$first_job" || has_job_ended "$second_job"; }
wait_until 50 is_take_over_decided || exit 2
if grep -m 1 'keep the TMPDIR' "slurm-$second_job.out"; then echo "WRONG: the take-over is refused"; exit 1; fi
open_gates
wait_until 40 has_job_ended "$second_job" || exit 2
[ "$(get_job_state "$second_job")" = COMPLETED ] && [ "$(wc -l < sums.txt)" = 60 ] || exit 2
