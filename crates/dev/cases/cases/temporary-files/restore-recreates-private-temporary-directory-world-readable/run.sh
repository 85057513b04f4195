#!/bin/bash
# Needs root. Each node has its own /var/tmp. The job script creates /var/tmp/private with mode 700 on its nodes, and the
# rank is restored on a spare from --spares-on-demand, where uid 1002 then searches for the rank's scratch file.
# CONTROL=1 has the spare in the job's own allocation.
source "$(dirname "$0")/../../common/slurm_cluster.sh"
source "$(dirname "$0")/../../common/common.sh"
mpicc.mpich -O1 -I"$common_directory" "$case_directory/model.c" -o "$model"
ISOLATE_NODES=1 start_slurm_cluster 4 || exit 2
umask 022
enter_user_directory launch
node_count=3 option=--spares-on-demand
[ -z "${CONTROL:-}" ] || node_count=4 option=
close_gate 100
job=$(submit_job --nodes=$node_count --no-kill --output=job.out --wrap "srun mkdir -m 700 /var/tmp/private &&
    respare run --ranks 1 --parity 1 --spares 1 $option --checkpoint-interval 300ms --events events.jsonl -- $model /var/tmp/private")
{ wait_until 60 has_events events.jsonl node_started 4 && wait_until 30 has_events events.jsonl epoch_saved 2; } || { cat job.out; exit 2; }

get_rank_field() { grep '"rank_started"' events.jsonl | tail -n 1 | grep -oP "\"$1\":\\K[0-9]+"; }

kill -KILL "$(grep -oP "\"node_started\",\"node\":$(get_rank_field node),\"pid\":\\K[0-9]+" events.jsonl | tail -n 1)"
wait_until 30 has_events events.jsonl recovery_completed 1 || { cat job.out; exit 2; }
actual=$(nsenter --target "$(get_rank_field pid)" --mount sh -c \
    'stat -c "mode %a" /var/tmp/private; setpriv --reuid 1002 --regid 1002 --clear-groups cat /var/tmp/private/scratch 2> /dev/null' | xargs)
echo "expected: mode 700; got: $actual"
open_gates
wait_until 40 has_job_ended "$job" || exit 2
[ "$actual" = "mode 700" ]
