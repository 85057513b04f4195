#!/bin/bash
# Needs root. Each node has 2 emulated GPUs and 2 tasks, and the ranks of one node must see both GPUs between them.
# CONTROL=1 requests them with --gpus-per-node.
source "$(dirname "$0")/../../common/slurm_cluster.sh"
source "$(dirname "$0")/../../common/common.sh"
mpicc.mpich -O1 "$case_directory/model.c" -o "$model"
mkdir "$work_directory/cluster"
for index in 0 1; do mknod "$work_directory/cluster/gpu$index" c 1 3; done
echo "Name=gpu File=$work_directory/cluster/gpu[0-1]" > "$work_directory/cluster/gres.conf"
start_slurm_cluster 3 SelectType=select/cons_tres GresTypes=gpu "NodeName=DEFAULT Gres=gpu:2" || exit 2
options="--gpus=6 --gpus-per-task=1"
[ -z "${CONTROL:-}" ] || options=--gpus-per-node=2
list_gpus() { tr , '\n' < "$1" | sort -u | xargs; }
for option in $options; do
    enter_user_directory "launch$option"
    job=$(submit_job --nodes=3 --ntasks-per-node=2 --no-kill --output=job.out "$option" --wrap "
        srun printenv CUDA_VISIBLE_DEVICES > plain
        respare run --ranks 2 --parity 1 --spares 1 -- $model > protected")
    { wait_until 50 has_job_ended "$job" && [ "$(list_gpus plain)" = "0 1" ]; } || { cat job.out; exit 2; }
    echo "$option: expected GPUs 0 1; got $(list_gpus protected) $(grep -m 1 'srun: error' job.out)"
    [ "$(list_gpus protected)" = "0 1" ] || failure_count=$((failure_count + 1))
done
exit $((failure_count > 0))
