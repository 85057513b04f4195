#!/bin/bash
# The job script exports a shell function, as Lmod and Environment Modules export `module`, and a wrapper script calls it.
# The fault needs a /bin/sh that drops variables whose names are no identifiers, such as dash. CONTROL=1 adds --local.
source "$(dirname "$0")/../../common/slurm_cluster.sh"
source "$(dirname "$0")/../../common/common.sh"
start_slurm_cluster 6
mpicc.mpich -O1 -I"$common_directory" "$common_directory/segmented_model.c" -o "$model"
printf '%s\n' '#!/bin/bash' load_configuration "exec $model" > "$work_directory/wrapper.sh"
chmod +x "$work_directory/wrapper.sh"

enter_user_directory job
cat > job.sbatch <<SCRIPT
#!/bin/bash
#SBATCH --nodes=6 --exclusive --no-kill --output=job.out
export LAST_STEP=10
load_configuration() { export LAST_STEP=100; }
export -f load_configuration
mkdir plain protected
(cd plain && srun --mpi=pmi2 --nodes=2 --ntasks=2 $work_directory/wrapper.sh)
cd protected && respare run --ranks 2 ${CONTROL:+--local} -- $work_directory/wrapper.sh
SCRIPT
job=$(submit_job job.sbatch)
wait_until 60 has_job_ended "$job"
grep 'not found' job.out || true
echo "expected $(wc -l < plain/history.txt) steps, as under srun; got $(wc -l < protected/history.txt) in a $(get_job_state "$job") job"
cmp -s {plain,protected}/history.txt
