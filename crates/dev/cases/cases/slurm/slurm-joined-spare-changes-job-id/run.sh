#!/bin/bash
# A wrapper script uses a work directory with SLURM_JOB_ID in its name. A second Slurm job adds a spare with
# `run --join`, and the worker of rank 1 is drained to it. CONTROL=1 drains it to a spare of the first job.
# shellcheck source-path=SCRIPTDIR disable=SC2154,SC2016
source "$(dirname "$0")/../../common/slurm_cluster.sh"
source "$(dirname "$0")/../../common/common.sh"
start_slurm_cluster 4
mpicc.openmpi -O1 -I"$common_directory" "$case_directory/model.c" -o "$model"
enter_user_directory protected
cat > wrapper.sh <<SCRIPT
#!/bin/bash
mkdir -p "out-\$SLURM_JOB_ID"
$model > "out-\$SLURM_JOB_ID/log.\$SLURM_PROCID"
cp "out-\$SLURM_JOB_ID/log.\$SLURM_PROCID" "result.\$SLURM_PROCID"
SCRIPT
chmod 755 wrapper.sh
printf '%s\n' '#!/bin/bash' '#SBATCH --exclusive --no-kill' \
    'respare run --ranks 2 --ranks-per-node 1 --parity 1 --checkpoint-interval 500ms --events events.jsonl "$@" -- ./wrapper.sh' \
    'echo $? > "status-$SLURM_JOB_ID"' > job.sbatch
node_count=3
[ -z "${CONTROL:-}" ] || node_count=4
close_gate 800
job=$(submit_job --nodes=$node_count job.sbatch)
wait_until 30 has_events events.jsonl epoch_saved 2 || exit 2
[ -n "${CONTROL:-}" ] || submit_job --nodes=1 job.sbatch --join > /dev/null
wait_until 30 grep -q '"role":"spare"' events.jsonl || exit 2
run_as_user respare drain "$(grep -oP '"rank_started","rank":1,"node":\K[0-9]+' events.jsonl)" || true
open_gates
wait_until 60 test -s "status-$job" || exit 2
tail -n 2 "slurm-$job.out"
actual="status $(cat "status-$job"), $(grep -c ^step result.* | xargs)"
expected="status 0, result.0:900 result.1:900"
echo "expected: $expected; got: $actual"
[ "$actual" = "$expected" ]
