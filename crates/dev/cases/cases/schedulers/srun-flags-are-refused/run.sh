#!/bin/bash
# `respare srun` prints what srun does, for a command line as CIME builds it. Needs root.
# shellcheck disable=SC1091,SC2154
source "$(dirname "$0")/../../common/slurm_cluster.sh"
source "$(dirname "$0")/../../common/common.sh"
mpicc.mpich -O1 "$common_directory/placement_printer.c" -o "$model"
start_slurm_cluster 4
enter_user_directory launch
install -d -o nobody run
# Under srun, a shell prints the same fields, so that no MPI plugin is needed.
cat > job.sbatch <<SCRIPT
#!/bin/bash
#SBATCH --nodes=4 --exclusive --no-kill
flags=(--label -n 4 -N 2 -c 2 --chdir run --cpu_bind=none --kill-on-bad-exit --mpi=none -m block:block --export=ALL,SETTING=1)
srun "\${flags[@]}" sh -c 'echo \$(basename \$(pwd)) 2 \$SLURM_NODEID \$SLURM_CPUS_PER_TASK \$SETTING' | sort > expected
RESPARE_OPTIONS="--parity 1" respare srun "\${flags[@]}" $model SLURM_NODEID SLURM_CPUS_PER_TASK SETTING > actual
SCRIPT
job=$(submit_job job.sbatch)
wait_until 90 has_job_ended "$job" || exit 2
cat slurm-*.out
[ "$(wc -l < expected)" = 4 ] || exit 2
diff expected actual
