#!/bin/bash
# A chain with --dependency=singleton. The first job writes its restart, and is later ended by Slurm. The next job starts while
# that one is COMPLETING and publishes its files. As under srun, it must read that restart. CONTROL=1 uses afterany. Needs root.
# shellcheck disable=SC1091,SC2154,SC2317
source "$(dirname "$0")/../../common/slurm_cluster.sh"
source "$(dirname "$0")/../../common/common.sh"
ISOLATE_NODES=1 start_slurm_cluster 6 KillWait=90
mpicc.mpich -O1 -I"$common_directory" "$case_directory/model.c" -o "$model"
enter_user_directory launch
run_as_user sh -c 'echo 1 > restart; echo header > first'
cat > job.sbatch <<SCRIPT
#!/bin/bash
#SBATCH --nodes=3 --exclusive --no-kill --time=10 --job-name=ocean
respare run --ranks 2 --ranks-per-node 1 --parity 1 --checkpoint-interval 30m --events \$1.jsonl -- $model "\$1"
SCRIPT
close_gate 1
first_job=$(submit_job --output=first.out job.sbatch first)
wait_until 40 has_events first.jsonl epoch_saved 1 || exit 2
open_gates
wait_until 30 grep -qs 'the restart is written' first.out || exit 2
dependency=singleton
[ -z "${CONTROL:-}" ] || dependency=afterany:$first_job
second_job=$(submit_job --dependency="$dependency" --output=next.out job.sbatch next)
# The lease stands for a publication of large files, which lasts until the next job has started.
hold_publication first
# The time limit has the same effect.
scancel "$first_job"
wait_for_held_publication
# A job that waits for the first one has no event.
[ -n "${CONTROL:-}" ] || wait_until 15 grep -qs 'next job starts' next.out || true
release_publication
wait_until 60 has_job_ended "$first_job" && wait_until 60 has_job_ended "$second_job" || exit 2
actual=$(grep -o 'starts segment .*' next.out) || { cat next.out; exit 2; }
echo "expected: the next job starts segment 2; got: it $actual"
[ "$actual" != 'starts segment 2' ] || exit 0
grep -h 'respare: the job\|job finished' first.out next.out || true
echo "NEXT JOB HAS STARTED FROM AN OLDER RESTART; the file restart has $(cat restart)"
exit 1
