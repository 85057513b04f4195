#!/bin/bash
# A job script has `srun ./model < parameters`, and every rank reads stdin, which srun broadcasts. The same script
# with `respare run` must give that result, or fail. CONTROL=1 lets rank 0 read and broadcast the value. Needs root.
# shellcheck disable=SC1091,SC2154
source "$(dirname "$0")/../../common/slurm_cluster.sh"
source "$(dirname "$0")/../../common/common.sh"
mpicc.mpich ${CONTROL:+-DUSES_BROADCAST} "$case_directory/model.c" -o "$model"
start_slurm_cluster 3 || exit 2
enter_user_directory launch
cat > script <<SCRIPT
#!/bin/bash
echo 250 > parameters
srun --mpi=pmi2 --nodes=2 --ntasks=2 $model < parameters > expected
respare run --ranks 2 --parity 1 --spares 0 --failure-timeout 10s -- $model < parameters > actual
echo \$? > status
SCRIPT
job=$(submit_job --nodes=3 --exclusive --no-kill --output=job.out script) || exit 2
wait_until 90 has_job_ended "$job" || exit 2
[ "$(cat expected)" = "rank_count=2 viscosity_sum=500" ] || { echo "INVALID CASE: srun gives $(cat expected job.out)"; exit 2; }
if [ "$(cat status)" = 2 ] && grep -q stdin job.out; then echo "RIGHT: refused"; exit 0; fi
[ "$(cat status)" = 0 ] || { cat job.out; exit 2; }
if ! cmp -s expected actual; then
    echo "SILENTLY WRONG: a rank has missed the stdin that srun broadcasts: got $(cat actual), expected $(cat expected)"
    exit 1
fi
echo RIGHT
