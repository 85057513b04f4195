#!/bin/bash
# The colon form in a Slurm allocation. CONTROL=1 passes --local, which needs no srun. Needs root.
# shellcheck disable=SC1091,SC2154
source "$(dirname "$0")/../../common/slurm_cluster.sh"
source "$(dirname "$0")/../../common/common.sh"
mpicc.openmpi -O1 -I"$common_directory" "$case_directory/model.c" -o "$model" || exit 2
start_slurm_cluster 3 || exit 2
enter_user_directory launch
command="respare run ${CONTROL:+--local} --ranks 2 --parity 1 --spares 0 -- -n 1 $model ocean : -n 1 $model ice"
job=$(submit_job --no-kill --nodes=3 --wrap "$command > stdout 2> stderr; echo \$? > status") || exit 2
wait_until 60 has_job_ended "$job" || exit 2
expected="0 rank=0 variant=ocean rank=1 variant=ice"
actual=$(cat status stdout | xargs)
echo "expected status and stdout: $expected; got: $actual"
grep error stderr || true
[ "$actual" = "$expected" ]
