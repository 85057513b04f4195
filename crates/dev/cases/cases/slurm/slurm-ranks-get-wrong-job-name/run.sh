#!/bin/bash
# Three jobs write to results/$SLURM_JOB_NAME through a wrapper script. CONTROL=1 uses srun. Needs root.
# shellcheck disable=SC1091,SC2154
source "$(dirname "$0")/../../common/slurm_cluster.sh"
source "$(dirname "$0")/../../common/common.sh"
mpicc.mpich -O1 -I"$common_directory" "$common_directory/segmented_model.c" -o "$model" || exit 2
start_slurm_cluster 3 || exit 2
enter_user_directory launch
cat > wrapper.sh <<'SCRIPT'
mkdir -p "results/$SLURM_JOB_NAME"
LAST_STEP=20 exec "$1" > "results/$SLURM_JOB_NAME/log.$SLURM_PROCID"
SCRIPT
launcher="respare run --ranks 2 --parity 1 --spares 0 --"
[ -z "${CONTROL:-}" ] || launcher="srun --mpi=pmi2 --nodes=2 --ntasks=2"
for job_name in historical scenario site-launcher; do
    [ $job_name != site-launcher ] || launcher=${launcher/respare run/"respare run --mpi-launcher 'srun --mpi=pmi2'"}
    job=$(submit_job --nodes=3 --exclusive --no-kill --job-name=$job_name --wrap "$launcher sh wrapper.sh $model")
    wait_until 45 has_job_ended "$job" || exit 2
    [ "$(get_job_state "$job")" = COMPLETED ] || exit 2
done
actual=$(echo results/*)
[ "$actual" = "results/historical results/scenario results/site-launcher" ] || { echo "WRONG JOB NAME: $actual"; exit 1; }
