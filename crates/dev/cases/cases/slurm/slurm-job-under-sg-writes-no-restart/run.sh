#!/bin/bash
# A one-node job runs `respare run` under `sg`. Its model writes its restart on the SIGTERM of scancel, and the files must have
# that group. A second job must pass the program's exit status to its script. CONTROL=1 gives the shell a trap.
# shellcheck disable=SC1091,SC2154
source "$(dirname "$0")/../../common/slurm_cluster.sh"
source "$(dirname "$0")/../../common/common.sh"
{ cat /etc/group; echo 'project:x:4711:nobody'; } > "$work_directory/group"
mount --bind "$work_directory/group" /etc/group
PROCTRACK_PLUGIN=pgid start_slurm_cluster 2
mpicc.mpich -O1 -I"$common_directory" "$common_directory/segmented_model.c" -o "$model"

enter_user_directory failing
printf '%s\n' '#!/bin/bash' "sg project -c 'respare run --ranks 1 -- sh -c \"exit 7\"'" 'echo $? > status' > job.sbatch
failing_job=$(submit_job --nodes=1 --exclusive --no-kill job.sbatch)
enter_user_directory cancelled
printf '%s\n' '#!/bin/bash' "${CONTROL:+trap : TERM}" "sg project -c 'respare run --ranks 2 --events events.jsonl -- $model'" 'echo done' > job.sbatch
job=$(submit_job --nodes=1 --exclusive --no-kill job.sbatch)
wait_until 40 has_events events.jsonl epoch_saved 1 || exit 2
scancel "$job"
wait_until 50 has_job_ended "$job" && wait_until 30 has_job_ended "$failing_job" || exit 2
grep -h WARNING slurm-*.out || true
actual="$(find . -maxdepth 1 -name 'restart.*' -size +0 -group project | wc -l) restart files, status $(cat ../failing/status)"
echo "expected 2 restart files, status 7; got $actual"
[ "$actual" = "2 restart files, status 7" ]
