#!/bin/bash
# `salloc --nodes=1 respare run` starts on a host that is no node of the cluster. The ranks must run on the allocated node, or
# the command must be refused. CONTROL=1 uses srun in place of respare. Needs root.
# shellcheck disable=SC1091,SC2154
source "$(dirname "$0")/../../common/slurm_cluster.sh"
source "$(dirname "$0")/../../common/common.sh"
mpicc.mpich -O1 "$case_directory/model.c" -o "$model"
ISOLATE_NODES=1 start_slurm_cluster 1
hostname login
launcher=(respare run --ranks 2 --parity 1 --spares 0 --)
[ -z "${CONTROL:-}" ] || launcher=(srun --mpi=pmi2 --ntasks=2)
enter_user_directory launch
status=0
run_as_user timeout 60 salloc --nodes=1 --exclusive --no-kill "${launcher[@]}" "$model" < /dev/null > stdout 2> stderr || status=$?
echo "expected the host n0, got '$(sort -u stdout)' with status $status"
if grep -qx login stdout; then echo "RANKS RAN OUTSIDE THE ALLOCATION"; exit 1; fi
[ "$status" = 2 ] || grep -qx n0 stdout || { cat stderr; exit 2; }
