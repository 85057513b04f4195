#!/bin/bash
# The site hides its nodes from users with PrivateData. CONTROL=1 omits that setting.
# shellcheck disable=SC1091,SC2154
source "$(dirname "$0")/../../common/slurm_cluster.sh"
source "$(dirname "$0")/../../common/common.sh"
ISOLATE_NODES=1 start_slurm_cluster 3 "${CONTROL:+#}PrivateData=nodes,jobs,partitions"
mpicc.openmpi -O1 -I"$common_directory" "$common_directory/campaign_model.c" -o "$model"

enter_user_directory launch
printf '%s\n' '#!/bin/bash' "respare run --ranks 2 --ranks-per-node 1 --parity 1 --failure-timeout 5s -- $model 0" > job.sbatch
job=$(submit_job --nodes=3 --exclusive --no-kill job.sbatch)
wait_until 60 has_job_ended "$job" || exit 2
grep -E 'error|WARNING' "slurm-$job.out" || true
echo "expected COMPLETED; got $(get_job_state "$job")"
[ "$(get_job_state "$job")" = COMPLETED ]
