#!/bin/bash
# A program with regions reads SLURM_PROCID. `respare agent --join` adds a node from a login shell, as after its service, and a
# drain moves rank 1 there. CONTROL=1 starts that agent with srun. Needs root.
# shellcheck disable=SC1091,SC2154
source "$(dirname "$0")/../../common/slurm_cluster.sh"
source "$(dirname "$0")/../../common/common.sh"
cp "$build_directory/librespare.so" "$work_directory"
link_options=(-L"$work_directory" "-Wl,-rpath,$work_directory" -lrespare)
MPICC=mpicc.mpich compile_c
ISOLATE_NODES=1 start_slurm_cluster 4
enter_user_directory launch
options=(--ranks 2 --ranks-per-node 1 --parity 1 --spares 0 --snapshot regions --checkpoint-interval 300ms --failure-timeout 5s
    --events events.jsonl -- "$model" SLURM_PROCID)
close_gate 100
job=$(submit_job --nodelist='n[0-2]' --nodes=3 --exclusive --no-kill --wrap "respare run ${options[*]}")
wait_until 30 has_events events.jsonl epoch_saved 2 || exit 2
if [ -n "${CONTROL:-}" ]; then
    run_as_user srun --nodes=1 --exclusive --no-kill respare agent --join "${options[@]}" < /dev/null > agent.log 2>&1 &
else
    nsenter --target "$(cat "$cluster_directory/n3.pid")" --net --uts --ipc --mount --setuid 65534 --setgid 65534 \
        env --chdir "$PWD" HOME="$work_directory" respare agent --join "${options[@]}" < /dev/null > agent.log 2>&1 &
fi
wait_until 30 has_events events.jsonl role_assigned 4 || { cat agent.log; exit 2; }
run_as_user timeout 40 respare drain "$(list_hosts events.jsonl worker | tail -n 1)" > /dev/null || exit 2
open_gates
wait_until 40 has_job_ended "$job" || exit 2
[ "$(get_job_state "$job")" = COMPLETED ] || { tail slurm-*.out; exit 2; }
echo "expected the result 200 of rank 1, got $(cat result-1) in a COMPLETED job"
[ "$(cat result-1)" != 200 ] || exit 0
echo "TASK VARIABLE IS MISSING ON THE JOINED NODE"
exit 1
