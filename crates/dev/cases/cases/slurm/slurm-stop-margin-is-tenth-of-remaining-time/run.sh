#!/bin/bash
# A job script with a time limit of 2 min starts `respare run` after 85 s, as it would a later segment.
# CONTROL=1 starts it at once.
export CLUSTER_TIMEOUT=160
# shellcheck source-path=SCRIPTDIR disable=SC2119,SC2154,SC2016
source "$(dirname "$0")/../../common/slurm_cluster.sh"
source "$(dirname "$0")/../../common/common.sh"
start_slurm_cluster 3
mpicc.openmpi -O1 -I"$common_directory" "$case_directory/model.c" -o "$model"
enter_user_directory protected
delay=85
[ -z "${CONTROL:-}" ] || delay=0
printf '%s\n' '#!/bin/bash' '#SBATCH --nodes=3 --exclusive --no-kill --time=2' "sleep $delay" \
    "respare run --ranks 2 --parity 1 --stop-signal USR1 -- $model" > job.sbatch
job=$(submit_job job.sbatch)
wait_until 135 grep -qs 'model received' "slurm-$job.out" || exit 1
margin=$(($(SLURM_TIME_FORMAT=%s squeue -h -j "$job" -o %e) - EPOCHSECONDS))
echo "expected: the signal 12 s before the limit, at least 8 s; got: $margin s"
[ $margin -ge 8 ]
