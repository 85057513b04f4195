#!/bin/bash
# While `respare run` traces its batch script, the script is stopped, continued and signalled. Needs root.
# shellcheck disable=SC1091,SC2154
source "$(dirname "$0")/../../common/slurm_cluster.sh"
source "$(dirname "$0")/../../common/common.sh"
mpicc.mpich -O1 -I"$common_directory" "$common_directory/segmented_model.c" -o "$model" || exit 2
PROCTRACK_PLUGIN=pgid start_slurm_cluster 1 || exit 2
export RUN="respare run --ranks 2 --parity 1 --spares 0 --events events.jsonl -- $model"
enter_user_directory launch
cat > script <<'SCRIPT'
#!/bin/bash
echo $$ > shell.pid
trap 'echo trap >> actual' USR1
RESTART_STEP_COUNT=250 $RUN &
wait $!
wait $!
echo "status=$?" >> actual
exit 7
SCRIPT
job=$(submit_job --nodes=1 script)
wait_until 60 has_events events.jsonl epoch_saved 1 || exit 2
has_shell_state() { grep -qi "^State:.$1" "/proc/$(< shell.pid)/status"; }
scontrol suspend "$job"
wait_until 20 has_shell_state T
scontrol resume "$job"
wait_until 20 has_shell_state S
scancel --full --signal=USR1 "$job"
wait_until 40 has_job_ended "$job"
actual="$(xargs < actual) $(grep -c 'after 1 signals' "slurm-$job.out") $(scontrol show job "$job" | grep -o 'ExitCode=.*')"
expected="trap status=0 2 ExitCode=7:0"
echo "expected: $expected; got: $actual"
[ "$actual" = "$expected" ]
