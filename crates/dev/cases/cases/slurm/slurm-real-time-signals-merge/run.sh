#!/bin/bash
# scancel sends SIGRTMIN 16 times while the receivers of a job of NODE_COUNT nodes wait for a CPU, for which SIGSTOP stands. The kernel
# queues those signals, and the rank must get each once. CONTROL=1 sends each after its predecessor is forwarded. Needs root.
# shellcheck disable=SC1091,SC2154
source "$(dirname "$0")/../../common/slurm_cluster.sh"
source "$(dirname "$0")/../../common/common.sh"
node_count=${NODE_COUNT:-1}
mpicc.mpich -O1 -I"$common_directory" "$common_directory/segmented_model.c" -o "$model"
start_slurm_cluster "$node_count"
enter_user_directory launch
close_gate 20
job=$(submit_job --nodes="$node_count" --exclusive --wrap \
    "STOP_SIGNAL_NUMBER=34 respare run --ranks 1 --parity 1 --spares 0 --checkpoint-interval 200ms --failure-timeout 20s --events events.jsonl -- $model")
wait_until 30 grep -qs '^19 ' history.txt || exit 2
mapfile -t receiver_pids < <(pgrep -f '^[^ ]*respare (slurm-signal-task|agent)')
[ -n "${CONTROL:-}" ] || kill -STOP "${receiver_pids[@]}"
for count in {1..16}; do
    # kill stands for a site whose Slurm signals only the tasks, and not their children.
    if [ -z "${SIGNALS_ONLY_TASKS:-}" ]; then scancel --signal=34 "$job"; else kill -34 "${receiver_pids[@]}"; fi
    [ -z "${CONTROL:-}" ] || wait_until 30 has_events events.jsonl signal_forwarded "$count" || exit 2
done
kill -CONT "${receiver_pids[@]}"
wait_until 30 has_events events.jsonl signal_forwarded 1 || exit 2
wait_until 30 has_events events.jsonl signal_forwarded 16 || true
wait_until 30 has_events events.jsonl epoch_saved $(($(grep -c epoch_saved events.jsonl) + 25)) || exit 2
open_gates
wait_until 45 has_job_ended "$job" || exit 2
grep 'wrote the restart' "slurm-$job.out" || exit 2
echo "the job has logged $(grep -c signal_forwarded events.jsonl) of 16 signals"
grep -q 'after 16 signals' "slurm-$job.out" && has_events events.jsonl signal_forwarded 16
