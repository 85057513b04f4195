#!/bin/bash
# In a Slurm job, a wrapper redirects stdout and stderr of a Fortran program with MPICH to one log. That log must equal the one
# of srun, which leaves gfortran's units buffered. CONTROL=1 turns that buffering off for both. Needs root.
# shellcheck disable=SC1091,SC2154
source "$(dirname "$0")/../../common/slurm_cluster.sh"
source "$(dirname "$0")/../../common/common.sh"
mpifort.mpich "$case_directory/model.f90" -o "$model" || exit 2
[ -z "${CONTROL:-}" ] || export GFORTRAN_UNBUFFERED_PRECONNECTED=y
start_slurm_cluster 3 || exit 2
enter_user_directory launch
cat > script <<SCRIPT
#!/bin/bash
srun --mpi=pmi2 --nodes=1 --ntasks=1 sh -c 'exec $model >> expected 2>&1' &&
    respare run --ranks 1 --parity 1 --spares 0 --failure-timeout 10s -- sh -c 'exec $model >> actual 2>&1'
echo \$? > status
SCRIPT
job=$(submit_job --nodes=3 --exclusive --no-kill --output=job.out script) || exit 2
wait_until 90 has_job_ended "$job" || exit 2
[ "$(cat status)" = 0 ] || { cat job.out; exit 2; }
cmp -s expected actual || { echo "THE LOG DIFFERS FROM THAT OF SRUN: got $(xargs < actual), expected $(xargs < expected)"; exit 1; }
echo RIGHT
