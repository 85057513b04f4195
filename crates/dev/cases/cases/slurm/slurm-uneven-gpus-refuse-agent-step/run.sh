#!/bin/bash
# Needs root. `--gpus=4` gives the three nodes 2, 1 and 1 emulated GPUs. An agent must start on each, as srun's tasks do.
# CONTROL=1 requests 6 GPUs.
# shellcheck disable=SC1091,SC2154
source "$(dirname "$0")/../../common/slurm_cluster.sh"
source "$(dirname "$0")/../../common/common.sh"
mpicc.mpich -O1 "$case_directory/model.c" -o "$model"
mkdir "$work_directory/cluster"
for index in 0 1; do mknod "$work_directory/cluster/gpu$index" c 1 3; done
echo "Name=gpu File=$work_directory/cluster/gpu[0-1]" > "$work_directory/cluster/gres.conf"
start_slurm_cluster 3 SelectType=select/cons_tres GresTypes=gpu "NodeName=DEFAULT Gres=gpu:2" || exit 2
gpu_count=4
[ -z "${CONTROL:-}" ] || gpu_count=6
enter_user_directory launch
job=$(submit_job --nodes=3 --ntasks-per-node=2 --no-kill --output=job.out --gpus=$gpu_count --wrap "
    srun true && touch plain && respare run --ranks 4 --parity 1 --spares 0 -- $model && touch protected")
is_decided() { has_job_ended "$job" || grep -qs 'Unable to create step' job.out; }
{ wait_until 60 is_decided && [ -e plain ]; } || { cat job.out; exit 2; }
[ ! -e protected ] || exit 0
grep -m 1 'Unable to create step' job.out || { cat job.out; exit 2; }
echo "WRONG: Slurm has refused the step of an agent"
exit 1
