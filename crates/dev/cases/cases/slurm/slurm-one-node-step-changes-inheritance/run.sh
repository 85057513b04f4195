#!/bin/bash
# The ranks of a one-node batch job print what they inherit. The site propagates no limits.
# CONTROL=1 passes --local, which starts no step. Needs root.
# shellcheck disable=SC1091,SC2154
source "$(dirname "$0")/../../common/slurm_cluster.sh"
source "$(dirname "$0")/../../common/common.sh"
mpicc.openmpi -DSTEP_COUNT=20 -I"$common_directory" "$common_directory/result_writer.c" -o "$model" || exit 2
start_slurm_cluster 1 PropagateResourceLimits=NONE || exit 2
enter_user_directory launch
export RUN="respare run ${CONTROL:+--local} --ranks 2 --parity 1 --spares 0" MODEL=$model
cat > script <<'SCRIPT'
#!/bin/bash
ulimit -S -s 65536
$RUN -- sh -c 'echo "name=$SLURM_JOB_NAME node_count=$SLURM_JOB_NUM_NODES stack=$(ulimit -s)" >&2; exec "$MODEL"' 2> stderr
grep -o -m 1 'name=.*' stderr > actual
$RUN --events >(cat > events.jsonl) -- "$MODEL"
echo "events_status=$?" >> actual
SCRIPT
job=$(submit_job --nodes=1 --job-name=ocean script) || exit 2
wait_until 90 has_job_ended "$job" || exit 2
expected="name=ocean node_count=1 stack=65536 events_status=0"
actual=$(xargs < actual)
echo "expected: $expected; got: $actual"
[ "$actual" = "$expected" ]
