#!/bin/bash
# Compares the whole environment of each rank with that under srun in the same job script, for several values of
# --export, on one and on several nodes, and on a spare of another Slurm job. Needs root.
# shellcheck disable=SC1091,SC2154,SC2317
source "$(dirname "$0")/../../common/slurm_cluster.sh"
source "$(dirname "$0")/../../common/common.sh"
cc -I"$include_directory" "$case_directory/model.c" -o "$model" "${link_options[@]}" || exit 2
# shellcheck disable=SC2016
printf '%s\n' '#!/bin/sh' 'echo "export SITE_SCRATCH=/scratch/$SLURM_JOB_ID"' > "$work_directory/task_prolog"
chmod 755 "$work_directory/task_prolog"
start_slurm_cluster 4 "TaskProlog=$work_directory/task_prolog" || exit 2

cat > "$work_directory/job.sbatch" <<SCRIPT
#!/bin/bash
#SBATCH --exclusive --no-kill --ntasks-per-core=1 --output=job.out --open-mode=append
export PATH=$PATH OMP_NUM_THREADS=3 SRUN_CPUS_PER_TASK=\$1 EXPERIMENT=script MPI_HOME=/opt/mpi OMPI_CC=gcc BYTES=\$'a\n\xff'
load_module() { :; }
export -f load_module
worker_count=\$1 ranks_per_node=\$((4 / \$1))
shift
[ "\${1:-}" = --join ] || srun --whole --nodes=\$worker_count --ntasks=4 --ntasks-per-node=\$ranks_per_node $model expected
respare run --ranks 4 --ranks-per-node \$ranks_per_node --parity 1 --spares 0 --checkpoint-interval 200ms \\
    --snapshot regions --events events.jsonl --unprotected-directory actual "\$@" -- $model actual
SCRIPT

# Omits respare's own variables and MPI settings, and those that docs/running.md lists as not set.
# slurmd gives the default of TMPDIR only to the first task of a node.
list_variables() {
    grep -azvE '^(_|LD_PRELOAD|LD_AUDIT|(RESPARE|OMPI_MCA|OMPI_COMM_WORLD|PMIX|MPIR_CVAR|MV2|MVP|I_MPI)_\w+)=' "$1" |
        grep -azvE '^(PMI_(FD|RANK|SIZE)|MPI_LOCAL(NRANKS|RANKID))=' |
        grep -azvE '^SLURM_(SRUN_COMM_\w+|STEP_LAUNCHER_PORT|STEP_NODELIST)=' | grep -azvE "^(${launcher_variables:-})=" |
        grep -azvx -e TMPDIR=/tmp -e MPICH_SHARED_MEM_COLL_OPT=0 |
        sed -zE 's/^(SLURM_STEP_?ID=|SLURM_TASK_PID=|SLURMD_NODENAME=n|SLURM_TOPOLOGY_ADDR=n)[0-9]+$/\1NUMBER/' |
        LC_ALL=C sort -z | tr '\0' '\n'
}

# compare_environments LABEL
compare_environments() {
    for rank in 0 1 2 3; do
        wait_until 30 test -e actual/$rank || { cat job.out; exit 2; }
        if ! diff -a <(list_variables expected/$rank) <(list_variables actual/$rank); then
            echo "WRONG ENVIRONMENT of rank $rank: $1"
            failure_count=$((failure_count + 1))
        fi
    done
    rm actual/*
}

# start_job LABEL SBATCH_OPTIONS WORKER_COUNT [RESPARE_OPTION...]
start_job() {
    enter_user_directory "$1"
    run_as_user mkdir expected actual
    # shellcheck disable=SC2086
    job=$(submit_job --job-name=":$1" $2 "$work_directory/job.sbatch" "${@:3}")
    compare_environments "$1"
    wait_until 30 has_events events.jsonl epoch_saved 1 || exit 2
}

stop_job() {
    run_as_user respare stop > /dev/null 2>&1 || exit 2
    wait_until 30 has_job_ended "$job" || exit 2
}

for export_list in ALL NONE; do
    start_job "$export_list" "--nodes=3 --export=$export_list" 2
    SPARE_ONLY=1 submit_job --nodes=1 --cpus-per-task=2 "$work_directory/job.sbatch" 2 --join > /dev/null
    wait_until 30 grep -q '"role":"spare"' events.jsonl || exit 2
    node=$(grep -oP '"rank_started","rank":3,"node":\K[0-9]+' events.jsonl | tail -n 1)
    kill -KILL "$(grep -oP "\"node_started\",\"node\":$node,\"pid\":\\K[0-9]+" events.jsonl | tail -n 1)"
    wait_until 30 has_events events.jsonl recovery_completed 1 || exit 2
    compare_environments "$export_list, after a recovery"
    stop_job
done
start_job one-node --nodes=1 1
stop_job
start_job one-node-list "--nodes=1 --export=EXPERIMENT=sbatch,BYTES" 1
stop_job
# These describe the step that respare starts for the ranks.
launcher_variables='has_own_task_pid|SLURM_(NODEID|NTASKS_PER_NODE|HOSTFILE|ARBITRARY_NODELIST|DISTRIBUTION|CPU_BIND\w*)'
start_job site-launcher "--nodes=3 --export=EXPERIMENT=sbatch,BYTES" 2 --mpi pmi --mpi-launcher srun
exit $((failure_count > 0))
