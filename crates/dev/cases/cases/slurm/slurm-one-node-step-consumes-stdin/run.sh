#!/bin/bash
# A one-node batch script reads its configurations in a loop. The program reads no stdin.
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
printf '%s\n' first second third > configurations
while read -r name; do $RUN -- "$MODEL" && echo "$name" >> actual; done < configurations
SCRIPT
job=$(submit_job --nodes=1 --job-name=ocean script) || exit 2
wait_until 90 has_job_ended "$job" || exit 2
expected="first second third"
actual=$(xargs < actual)
echo "expected: $expected; got: $actual"
[ "$actual" = "$expected" ]
