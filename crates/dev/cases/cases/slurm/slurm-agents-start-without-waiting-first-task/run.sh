#!/bin/bash
# A chain with --dependency=singleton starts its agents with srun. The first job is COMPLETING, and publishes its restart for over
# 30 s, within KillWait. The next job must read that restart. CONTROL=1 uses afterany. Needs root.
# shellcheck disable=SC1091,SC2154,SC2317
source "$(dirname "$0")/../../common/slurm_cluster.sh"
source "$(dirname "$0")/../../common/common.sh"
spare_count=${SPARE_COUNT:-1}
ISOLATE_NODES=1 start_slurm_cluster 8 KillWait=300
mpicc.mpich -O1 -I"$common_directory" "$case_directory/model.c" -o "$model"
enter_user_directory launch
run_as_user sh -c 'echo 1 > restart'
cat > job.sbatch <<SCRIPT
#!/bin/bash
#SBATCH --nodes=$((3 + spare_count)) --exclusive --no-kill --time=10 --job-name=ocean
srun --ntasks-per-node=1 --no-kill --kill-on-bad-exit=0 --wait=0 --cpu-bind=none --mpi=none \\
    respare agent --ranks 2 --parity 1 --spares $spare_count --checkpoint-interval 30m --unrecoverable-timeout 8s \\
    --events \$1.jsonl -- $model "\$1"
SCRIPT
close_gate 1
first_job=$(submit_job --output=first.out job.sbatch first)
wait_until 40 has_events first.jsonl epoch_saved 1 || exit 2
dependency=singleton
[ -z "${CONTROL:-}" ] || dependency=afterany:$first_job
second_job=$(submit_job --dependency="$dependency" --output=next.out job.sbatch next)
scancel "$first_job"
wait_until 30 grep -qs 'writing the restart' first.out || exit 2
# A job that waits for the first one has no event.
has_result() { grep -qs 'next job starts' next.out || has_job_ended "$second_job" || grep -qs 'Exited with exit code' next.out; }
[ -n "${CONTROL:-}" ] || wait_until 55 has_result || true
open_gates
wait_until 30 has_job_ended "$first_job" && wait_until 30 has_result || exit 2
[ "$(cat restart)" = 2 ] || { cat first.out; exit 2; }
grep -q 'next job starts from 2' next.out && exit 0
cat next.out
if grep -q 'next job starts from 1' next.out; then
    echo "NEXT JOB HAS NOT WAITED FOR ITS PREDECESSOR: it has read the older restart"
else
    echo "NEXT JOB HAS NOT WAITED FOR ITS PREDECESSOR: its agents have exited"
fi
exit 1
