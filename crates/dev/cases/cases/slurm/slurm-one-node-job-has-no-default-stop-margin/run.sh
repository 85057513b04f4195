#!/bin/bash
# A program that tests the stop flag runs in a one-node job with default options and a time limit of 1 min.
# CONTROL=1 passes the documented default, a tenth of the limit, as --stop-margin.
# shellcheck source-path=SCRIPTDIR disable=SC2119,SC2154,SC2016
source "$(dirname "$0")/../../common/slurm_cluster.sh"
source "$(dirname "$0")/../../common/common.sh"
start_slurm_cluster 1
compile_c
enter_user_directory protected
printf '%s\n' '#!/bin/bash' '#SBATCH --nodes=1 --exclusive --no-kill --time=1' \
    "respare run --ranks 2 ${CONTROL:+--stop-margin 6s} -- $model" > job.sbatch
job=$(submit_job job.sbatch)
wait_until 105 has_job_ended "$job" || exit 2
tail -n 3 "slurm-$job.out"
actual="$(get_job_state "$job"), $(cat restart 2>&1 || true)" expected="COMPLETED, restart written"
echo "expected: $expected; got: $actual"
[ "$actual" = "$expected" ]
