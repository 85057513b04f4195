#!/bin/bash
# A job asks for one emulated GPU of type a100 per node. The partition also has nodes with a v100. A spare on demand must get
# the job's type. CONTROL=1 gives all nodes an a100. Needs root.
# shellcheck disable=SC1091,SC2154
source "$(dirname "$0")/../../common/slurm_cluster.sh"
source "$(dirname "$0")/../../common/common.sh"
mpicc.mpich -O1 -I"$common_directory" "$common_directory/campaign_model.c" -o "$model"
mkdir "$work_directory/cluster"
other_type=v100
[ -z "${CONTROL:-}" ] || other_type=a100
mknod "$work_directory/cluster/gpu0" c 1 3
printf 'NodeName=%s Name=gpu Type=%s File=%s\n' 'n[0-2,4]' a100 "$work_directory/cluster/gpu0" \
    n3 "$other_type" "$work_directory/cluster/gpu0" > "$work_directory/cluster/gres.conf"
# start_slurm_cluster prints one line per node with `echo`, and has no parameter for a single node.
# shellcheck disable=SC2317
echo() {
    case $1 in
        "NodeName=n3 "*) builtin echo "$1 Gres=gpu:$other_type:1 Weight=1" ;;
        NodeName=*) builtin echo "$1 Gres=gpu:a100:1 Weight=10" ;;
        *) builtin echo "$@" ;;
    esac
}
start_slurm_cluster 5 SelectType=select/cons_tres GresTypes=gpu
unset -f echo
enter_user_directory launch
close_gate 20
job=$(submit_job --nodes=3 --exclusive --no-kill --time=10 --gres=gpu:a100:1 --output=job.out --wrap "respare run --ranks 2 \
    --ranks-per-node 1 --parity 1 --spares 1 --spares-on-demand --checkpoint-interval 1s --events events.jsonl -- $model 0")
wait_until 60 grep -qs '"role":"spare"' events.jsonl || { cat job.out; exit 2; }
spare_host=$(list_hosts events.jsonl spare)
spare_resources=$(sinfo -h -N -n "$spare_host" -o %G)
echo "the job has $(squeue -h -j "$job" -o %b); its spare $spare_host has $spare_resources"
[ "$spare_resources" != gpu:a100:1 ] || exit 0
echo "SPARE HAS ANOTHER GPU TYPE"
exit 1
