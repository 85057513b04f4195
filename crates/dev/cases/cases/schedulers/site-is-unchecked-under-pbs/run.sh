#!/bin/bash
# `respare check-site` passes in a usable PBS job, and names what is wrong with another. Needs root.
# shellcheck disable=SC1091,SC2154
source "$(dirname "$0")/../../common/remote_hosts.sh"
source "$(dirname "$0")/../../common/common.sh"
source "$common_directory/job_events.sh"
start_hosts 5
mkdir "$work_directory/launch" && cd "$work_directory/launch"

# check_site EXPECTED_STATUS EXPECTED_LINE_PATTERN [OPTION...]
check_site() {
    local status=0
    on-host n0 respare check-site "${@:3}" > ../report || status=$?
    cat ../report
    expect_equal "status and lines with $2" "$status $(grep -c "$2" ../report)" "$1 1"
}

enter_pbs_job 5 "tolerate_node_failures = all" "Resource_List.walltime = 01:00:00"
check_site 0 "^PASS  recovery: .* agent on n[0-4]$" --compiler mpicc.openmpi
expect_equal "checks" "$(grep -c ^PASS ../report)" 8
expect_equal "layout" "$(grep -o "3 workers.*" ../report)" "3 workers, 1 parity nodes in 1 stripes, 1 spares"
expect_equal "remaining files" "$(ls -A)" ""

check_site 1 "^FAIL  compiler: missing-cc is not on PATH" --compiler missing-cc
touch "$host_directory/refusing-n4"
check_site 1 "^WARN  the job omits n4" --compiler mpicc.openmpi
enter_pbs_job 4
check_site 1 "add .#PBS -W tolerate_node_failures=all" --compiler mpicc.openmpi
enter_pbs_job 3
expect_refusal "check-site needs 4 hosts" respare check-site
wait_until has_no_process n{0..4}
[ "$failure_count" = 0 ]
