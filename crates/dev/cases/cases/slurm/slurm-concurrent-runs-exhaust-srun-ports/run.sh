#!/bin/bash
# Three concurrent runs of one script each take half of SrunPortRange for their steps per node.
# CONTROL=1 gives them enough ports. Needs root.
# shellcheck disable=SC1091,SC2154
source "$(dirname "$0")/../../common/slurm_cluster.sh"
source "$(dirname "$0")/../../common/common.sh"
mpicc.mpich "$common_directory/rank_log_appender.c" -o "$model" || exit 2
last_port=60025
[ "${CONTROL:-}" != 1 ] || last_port=60200
start_slurm_cluster 3 "SrunPortRange=60001-$last_port" || exit 2
export RUN="respare run --ranks 2 --parity 1 --spares 0 --unrecoverable-timeout 20s -- $model"
enter_user_directory launch
cat > script <<'SCRIPT'
#!/bin/bash
for member in 1 2 3; do (mkdir $member; cd $member; $RUN; echo $? > status) & done
wait
SCRIPT
job=$(submit_job --nodes=3 --exclusive script)
wait_until 80 has_job_ended "$job" || true
actual=$(cat ./*/status 2> /dev/null | xargs)
if [ "$actual" != "0 0 0" ]; then
    echo "WRONG: concurrent runs did not all succeed: statuses '$actual', expected '0 0 0'"
    grep -iE 'ports|job failed|respare: error' "slurm-$job.out" | sort | uniq -c
    exit 1
fi
