#!/bin/bash
# One job script with two segments runs twice: without a fault, and with a node crash in the first segment.
# CONTROL=1 adds --ntasks-per-node=2, which is the value that respare chooses for the complete allocation.
source "$(dirname "$0")/../../common/slurm_cluster.sh"
source "$(dirname "$0")/../../common/common.sh"
start_slurm_cluster 7
mpicc.mpich -O1 -I"$common_directory" "$case_directory/model.c" -o "$model"
cat > "$work_directory/job.sbatch" <<SCRIPT
#!/bin/bash
#SBATCH --nodes=7 --exclusive --no-kill ${CONTROL:+--ntasks-per-node=2}
set -e
trap 'echo status \$? > status' EXIT
for segment in 1 2; do respare run --ranks 6 --events events-\$segment.jsonl -- $model; done
SCRIPT

for name in reference faulty; do
    enter_user_directory $name
    submit_job --output=job.out "$work_directory/job.sbatch" > /dev/null
    if [ $name = faulty ]; then
        wait_until 30 has_events events-1.jsonl epoch_saved 1
        signal_nodes KILL n3
        scontrol update NodeName=n3 State=DOWN Reason=crashed
    fi
    wait_until 60 test -s status
    { grep '^final value' job.out; cat status; } > result
    echo "$name: $(grep -o '[0-9]* workers' job.out | xargs); $(xargs < result)"
done
echo "expected equal results"
cmp "$work_directory"/{reference,faulty}/result
