#!/bin/bash
# `respare check-site` passes in a Slurm job with --no-kill, and warns of one without. Needs root.
# shellcheck disable=SC1091,SC2154
source "$(dirname "$0")/../../common/slurm_cluster.sh"
source "$(dirname "$0")/../../common/common.sh"
source "$common_directory/expectations.sh"
ISOLATE_NODES=1 start_slurm_cluster 4
enter_user_directory launch

# check_site DIRECTIVE EXPECTED_WARNING_COUNT
check_site() {
    local job
    printf '%s\n' '#!/bin/sh' "#SBATCH --nodes=4 --exclusive $1" 'respare check-site --compiler mpicc.mpich > report' > job.sbatch
    job=$(submit_job job.sbatch)
    wait_until 50 has_job_ended "$job" || exit 2
    cat report
    expect_equal "state" "$(get_job_state "$job")" COMPLETED
    expect_equal "passed checks" "$(grep -c ^PASS report)" 8
    expect_equal "warnings" "$(grep -c "^WARN .*--no-kill" report)" "$2"
}

check_site --no-kill 0
check_site "" 1
[ "$failure_count" = 0 ]
