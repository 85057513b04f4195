#!/bin/bash
# One of the two nodes of a job with --join reboots within SlurmdTimeout. The other must stay. Needs root.
# shellcheck disable=SC1091,SC2154
source "$(dirname "$0")/../../common/slurm_cluster.sh"
source "$(dirname "$0")/../../common/common.sh"
mpicc.mpich -O1 -I"$common_directory" "$common_directory/segmented_model.c" -o "$model" || exit 2
start_slurm_cluster 5 || exit 2
enter_user_directory launch
options="--ranks 2 --ranks-per-node 1 --parity 1 --spares 0 --checkpoint-interval 500ms --events events.jsonl -- $model"
submit_job --nodelist='n[0-2]' --exclusive --no-kill --wrap "respare run $options" > /dev/null
wait_until 30 has_events events.jsonl epoch_saved 1 || exit 2
job=$(submit_job --nodes=2 --exclusive --no-kill --wrap "respare run --join $options")
has_spares() { [ "$(list_hosts events.jsonl spare | sort | xargs)" = "$1" ]; }
wait_until 30 has_spares "n3 n4" || exit 2
signal_nodes STOP n4
kill -KILL "$(< "$cluster_directory/n4.pid")"
mv "$cluster_directory/spool-n4" "$cluster_directory/old-spool"
wait_until 30 has_spares n3 || exit 2
slurmd -D -N n4 &> /dev/null &
wait_until 40 grep -qi aborting "slurm-$job.out" || exit 2
# These epochs take longer than the detection of a failure.
wait_until 30 has_events events.jsonl epoch_saved $(($(grep -c epoch_saved events.jsonl) + 6)) || exit 2
echo "expected the spare n3; got: $(list_hosts events.jsonl spare)"
has_spares n3
