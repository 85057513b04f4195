#!/bin/bash
# Needs root. A Slurm job with --output-directory gets a file of mode 600 as stdin, and uid 1002 searches for its content
# while the job runs. CONTROL=1 omits that option.
source "$(dirname "$0")/../../common/slurm_cluster.sh"
source "$(dirname "$0")/../../common/common.sh"
mpicc.mpich -O1 -I"$common_directory" "$common_directory/result_writer.c" -o "$model"
start_slurm_cluster 3 || exit 2
umask 022
enter_user_directory launch
run_as_user sh -c 'umask 077; echo CONFIDENTIAL > input'
option="--output-directory output"
[ -z "${CONTROL:-}" ] || option=
close_gate 50
job=$(submit_job --nodes=3 --no-kill --output=job.out --wrap \
    "respare run --ranks 1 --parity 1 --spares 1 --checkpoint-interval 300ms --events events.jsonl $option -- $model < input")
wait_until 60 has_events events.jsonl epoch_saved 1 || { cat job.out; exit 2; }
matches=$(setpriv --reuid 1002 --regid 1002 --clear-groups grep -rls --devices=skip CONFIDENTIAL . || true)
open_gates
wait_until 40 has_job_ended "$job" || exit 2
echo "expected no copy of stdin that uid 1002 can read; got: ${matches:-none}"
[ -z "$matches" ]
