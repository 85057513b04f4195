#!/bin/bash
# The stdout of a one-node batch job is on a full disk.
# CONTROL=1 passes --local, which starts no step. Needs root.
# shellcheck disable=SC1091,SC2154
source "$(dirname "$0")/../../common/slurm_cluster.sh"
source "$(dirname "$0")/../../common/common.sh"
mpicc.openmpi -DSTEP_COUNT=20 -I"$common_directory" "$common_directory/result_writer.c" -o "$model" || exit 2
start_slurm_cluster 1 || exit 2
enter_user_directory launch
export RUN="respare run ${CONTROL:+--local} --ranks 2 --parity 1 --spares 0" MODEL=$model
cat > script <<'SCRIPT'
#!/bin/bash
$RUN -- "$MODEL" > /dev/full
echo "status=$? log_count=$(find . -name 'rank-*.log' | wc -l)" > actual
SCRIPT
job=$(submit_job --nodes=1 --job-name=ocean script) || exit 2
wait_until 90 has_job_ended "$job" || exit 2
expected="status=1 log_count=2"
actual=$(xargs < actual)
echo "expected: $expected; got: $actual"
[ "$actual" = "$expected" ]
