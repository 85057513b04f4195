#!/bin/bash
# Two jobs of one directory name their results after SLURM_JOB_NAME and SLURM_JOB_NUM_NODES in the ranks' wrapper.
# CONTROL=1 adds --local.
# shellcheck disable=SC1091,SC2154
source "$(dirname "$0")/../../common/slurm_cluster.sh"
source "$(dirname "$0")/../../common/common.sh"
start_slurm_cluster 6
mpicc.mpich -O1 -D_GNU_SOURCE -DSTEP_COUNT=20 -I"$common_directory" "$case_directory/model.c" -o "$model"
printf '%s\n' '#!/bin/bash' "exec $model \"\$SLURM_JOB_NAME-on-\$SLURM_JOB_NUM_NODES-nodes.txt\"" > "$work_directory/wrapper.sh"
chmod +x "$work_directory/wrapper.sh"

enter_user_directory job
cat > job.sbatch <<SCRIPT
#!/bin/bash
#SBATCH --nodes=6 --exclusive --no-kill --output=%x.out
mkdir -p plain protected
(cd plain && srun --mpi=pmi2 --nodes=2 --ntasks=2 $work_directory/wrapper.sh)
cd protected && respare run --ranks 2 ${CONTROL:+--local} -- $work_directory/wrapper.sh
SCRIPT
for job_name in control warming; do
    job=$(submit_job --job-name=$job_name job.sbatch)
    wait_until 45 has_job_ended "$job"
    echo "job $job_name is $(get_job_state "$job")"
done
echo "expected the files of srun:" plain/* "; got:" protected/*
diff -r -q -x .respare plain protected > /dev/null
