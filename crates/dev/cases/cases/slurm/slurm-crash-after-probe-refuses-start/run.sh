#!/bin/bash
# One of 5 nodes crashes after the step respare-probe, before its agent has started. The job needs 3 nodes. SrunPortRange
# is too small for a step per node. CONTROL=1 crashes it before the probe.
source "$(dirname "$0")/../../common/slurm_cluster.sh"
source "$(dirname "$0")/../../common/common.sh"
# The site's SrunEpilog holds the probe's srun until the node has crashed.
cat > "$work_directory/srun-epilog" <<SCRIPT
#!/bin/sh
PATH=/usr/bin:/bin
touch $work_directory/launch/probed
while [ -e $work_directory/gate ]; do sleep 0.05; done
SCRIPT
chmod 755 "$work_directory/srun-epilog"
ISOLATE_NODES=1 start_slurm_cluster 5 KillWait=5 SrunPortRange=60001-60020 "SrunEpilog=$work_directory/srun-epilog"
mpicc.openmpi -O1 -I"$common_directory" "$common_directory/campaign_model.c" -o "$model"

enter_user_directory launch
cat > job.sbatch <<SCRIPT
#!/bin/bash
#SBATCH --nodes=5 --exclusive --no-kill --time=10
${CONTROL:+$work_directory/srun-epilog}
respare run --ranks 2 --ranks-per-node 1 --parity 1 -- $model 0 > stdout
echo \$? > status
SCRIPT
touch "$work_directory/gate"
job=$(submit_job job.sbatch)
wait_until 30 test -e probed || exit 2
signal_nodes KILL n3
open_gates
has_result() { [ -s status ] || has_job_ended "$job"; }
wait_until 90 has_result || true
tail -n 8 "slurm-$job.out"
actual="status $(cat status || true), $(wc -l < stdout) lines" expected="status 0, 120 lines"
echo "expected: $expected; got: $actual"
[ "$actual" = "$expected" ]
