#!/bin/bash
# Slurm signals the steps of a one-node job, and then, as proctrack/cgroup does, only the shell of another.
# That script runs two commands, of which the later takes longer for its restart. Needs root.
# shellcheck disable=SC1091,SC2154
source "$(dirname "$0")/../../common/slurm_cluster.sh"
source "$(dirname "$0")/../../common/common.sh"
mpicc.mpich -O1 -I"$common_directory" "$common_directory/segmented_model.c" -o "$model" || exit 2
PROCTRACK_PLUGIN=pgid start_slurm_cluster 2 || exit 2
export RUN="respare run --ranks 2 --parity 1 --spares 0 --events events.jsonl -- $model"
for name in first second steps; do enter_user_directory $name; done
step_job=$(submit_job --nodes=1 --exclusive --wrap "$RUN")
cat > script <<'SCRIPT'
#!/bin/bash
echo $$ > shell.pid
(cd ../first && $RUN) &
until [ -s ../first/events.jsonl ]; do sleep 0.1; done
(cd ../second && RESTART_STEP_COUNT=150 $RUN) &
wait
SCRIPT
shell_job=$(submit_job --nodes=1 --exclusive script)
for name in steps first second; do wait_until 60 has_events ../$name/events.jsonl epoch_saved 1 || exit 2; done
scancel --signal=USR1 "$step_job"
kill -TERM "$(< shell.pid)"
for job in "$step_job" "$shell_job"; do wait_until 20 has_job_ended "$job" || true; done
count_restarts() { grep -c 'wrote the restart .* after 1 signals' "slurm-$1.out" || true; }
actual="$(count_restarts "$step_job") $(count_restarts "$shell_job") $(find .. -maxdepth 2 -name 'restart.*' | wc -l)"
echo "expected: 2 4 6; got: $actual"
[ "$actual" = "2 4 6" ]
