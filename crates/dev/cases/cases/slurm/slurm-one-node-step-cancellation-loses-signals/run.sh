#!/bin/bash
# The user cancels the only step of a one-node job, and then sends SIGUSR1 to the job.
# CONTROL=1 omits the cancellation. Needs root.
# shellcheck disable=SC1091,SC2154
source "$(dirname "$0")/../../common/slurm_cluster.sh"
source "$(dirname "$0")/../../common/common.sh"
mpicc.mpich -O1 -I"$common_directory" "$common_directory/segmented_model.c" -o "$model" || exit 2
start_slurm_cluster 1 || exit 2
enter_user_directory launch
job=$(submit_job --nodes=1 --exclusive --no-kill --wrap \
    "respare run --ranks 2 --parity 1 --spares 0 --checkpoint-interval 300ms -- $model")
wait_until 30 grep -qs '^60 ' history.txt || exit 2
if [ -z "${CONTROL:-}" ]; then
    scancel "$job.0" || exit 2
    wait_until 30 grep -q 'restarted the step respare-signals' "slurm-$job.out" || true
fi
scancel --signal=USR1 "$job" || exit 2
wait_until 30 has_job_ended "$job" || true
[ "$(grep -c 'after 1 signals' "slurm-$job.out")" != 2 ] || exit 0
echo "SIGNAL NOT DELIVERED after the step's cancellation: $(cat "slurm-$job.out")"
exit 1
