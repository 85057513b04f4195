#!/bin/bash
# A one-node batch script kills its command, as timeout --kill-after does.
# CONTROL=1 passes --local, which starts no step. Needs root.
# shellcheck disable=SC1091,SC2154
source "$(dirname "$0")/../../common/slurm_cluster.sh"
source "$(dirname "$0")/../../common/common.sh"
mpicc.openmpi -DSTEP_COUNT=20000 -I"$common_directory" "$common_directory/result_writer.c" -o "$model" || exit 2
start_slurm_cluster 1 || exit 2
enter_user_directory launch
export RUN="respare run ${CONTROL:+--local} --ranks 2 --parity 1 --spares 0" MODEL=$model
cat > script <<'SCRIPT'
#!/bin/bash
$RUN --events events.jsonl -- "$MODEL" &
until grep -qs epoch_saved events.jsonl; do sleep 0.1; done
kill -KILL $!
echo running > actual
for _ in $(seq 100); do
    respare status &> /dev/null || { echo ended > actual; break; }
    sleep 0.1
done
SCRIPT
job=$(submit_job --nodes=1 --job-name=ocean script) || exit 2
wait_until 90 has_job_ended "$job" || exit 2
expected="ended"
actual=$(xargs < actual)
echo "expected: $expected; got: $actual"
[ "$actual" = "$expected" ]
