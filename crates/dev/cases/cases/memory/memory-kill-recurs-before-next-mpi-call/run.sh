#!/bin/bash
# No fault. Each node has a cgroup limit of 220 MiB. The peak of an unmodified MPI program fits beside a packed snapshot, but not beside
# an unpacked one, and comes before the first MPI call after the saved cut. CONTROL=1 puts barriers between the two. Needs QEMU.
source "$(dirname "$0")/../../common/common.sh"
source "$common_directory/virtual_machine.sh"
mpicc.openmpi -O2 "$case_directory/model.c" -o "$model"
run_with_memory_limits << SCRIPT
export OMPI_MCA_mpi_yield_when_idle=1
start_agents 3 220M --ranks 1 --parity 1 --spares 0 --checkpoint-interval 5m -- /run/binaries/model ${CONTROL:+barriers}
wait_for_event epoch_saved 1
finish_job
until grep -q job_finished events.jsonl; do sleep 0.5; done
blocking_epoch_count=\$(count_events epoch_saved '"mode":"blocking"')
echo "expected: status succeeded"
echo "got: \$(grep -m 1 job_finished events.jsonl), oom_kill_count=\$(count_oom_kills), blocking_epoch_count=\$blocking_epoch_count"
grep -q '"status":"succeeded"' events.jsonl && exit 0
((\$(count_oom_kills) > 1 && \$(count_events epoch_saved) == 1)) || exit 2
echo "WRONG: the restored ranks have reached their peak before any packed epoch"
exit 1
SCRIPT
