#!/bin/bash
# scancel sends SIGUSR2 twice, and the first copy for the parity node is 4 s late. CONTROL=1 delays none. Needs root.
# shellcheck disable=SC1091,SC2154
source "$(dirname "$0")/../../common/slurm_cluster.sh"
source "$(dirname "$0")/../../common/common.sh"
mpicc.mpich -O1 -I"$common_directory" "$case_directory/../../signals/signal-deduplication-depends-on-clocks/model.c" -o "$model" || exit 2
start_slurm_cluster 3 || exit 2
enter_user_directory launch
close_gate 250
job=$(submit_job --nodes=3 --exclusive --no-kill --wrap \
    "respare run --ranks 2 --parity 1 --spares 0 --failure-timeout 10s --events events.jsonl -- $model")
wait_until 40 has_events events.jsonl epoch_saved 1 || exit 2
slurmd_pid=$(cat "$cluster_directory/$(list_hosts events.jsonl parity).pid")
[ -n "${CONTROL:-}" ] || kill -STOP "$slurmd_pid"
scancel --signal=USR2 "$job" &
scancel_pid=$!
wait_until 30 has_events events.jsonl signal_forwarded 1 || exit 2
sleep 4
kill -CONT "$slurmd_pid"
wait "$scancel_pid"
scancel --signal=USR2 "$job"
wait_until 30 has_events events.jsonl signal_forwarded 2
open_gates
wait_until 45 has_job_ended "$job" || exit 2
echo "expected signal_count=2; got $(grep signal_count "slurm-$job.out")"
grep -qx signal_count=2 "slurm-$job.out"
