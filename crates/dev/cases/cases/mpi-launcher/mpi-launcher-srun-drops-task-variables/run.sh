#!/bin/bash
# A wrapper script redirects each rank to log.$SLURM_PROCID. CONTROL=1 omits --mpi-launcher. Needs root.
# shellcheck disable=SC1091,SC2154
source "$(dirname "$0")/../../common/slurm_cluster.sh"
source "$(dirname "$0")/../../common/common.sh"
mpicc.mpich -O1 -I"$common_directory" "$common_directory/segmented_model.c" -o "$model" || exit 2
start_slurm_cluster 3 || exit 2
enter_user_directory launch
cat > wrapper.sh <<'SCRIPT'
LAST_STEP=20 exec "$1" > "log.$SLURM_PROCID-of-$SLURM_NTASKS.local-$SLURM_LOCALID.nodes-$SLURM_NNODES"
SCRIPT
option="--mpi-launcher 'srun --mpi=pmi2'"
[ -z "${CONTROL:-}" ] || option=
job=$(submit_job --nodes=3 --exclusive --no-kill --wrap "respare run --ranks 2 --parity 1 --spares 0 $option -- sh wrapper.sh $model")
wait_until 60 has_job_ended "$job" || exit 2
[ "$(get_job_state "$job")" = COMPLETED ] || exit 2
[ "$(echo log.*)" != "log.0-of-2.local-0.nodes-2 log.1-of-2.local-0.nodes-2" ] || exit 0
echo "WRONG TASK VARIABLES: $(grep -H 'wrote the restart' log.*)"
exit 1
