#!/bin/bash
# `respare run` is the command of a one-node salloc, and scancel sends SIGUSR1. CONTROL=1 uses srun. Needs root.
# shellcheck disable=SC1091,SC2154
source "$(dirname "$0")/../../common/slurm_cluster.sh"
source "$(dirname "$0")/../../common/common.sh"
mpicc.mpich -O1 -I"$common_directory" "$common_directory/segmented_model.c" -o "$model" || exit 2
start_slurm_cluster 1 || exit 2
launcher=(respare run --ranks 2 --parity 1 --spares 0 --checkpoint-interval 300ms --)
[ -z "${CONTROL:-}" ] || launcher=(srun --mpi=pmi2 --ntasks=2)
enter_user_directory launch
run_as_user salloc --nodes=1 --exclusive --no-kill "${launcher[@]}" "$model" < /dev/null > stdout 2> stderr &
wait_until 30 grep -qs '^60 ' history.txt || exit 2
job=$(squeue -h -o %i)
scancel --signal=USR1 "$job" || exit 2
wait_until 30 has_job_ended "$job" || { echo "SIGNAL NOT DELIVERED under salloc"; exit 1; }
wait $! || { cat stderr; exit 2; }
[ "$(grep -c 'after 1 signals' stdout)" != 2 ] || exit 0
echo "SIGNAL NOT DELIVERED under salloc: $(grep -m 1 signals stdout)"
exit 1
