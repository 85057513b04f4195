#!/bin/bash
# A job of release 0.3.0 is killed while it publishes, and the next job runs in a copy. That must neither remove the original's
# restart nor skip appends. Without OLD_BUILD_DIRECTORY, this build runs the first job, and the case removes what 0.3.0 does not
# record. CONTROL=1 keeps those records.
# shellcheck disable=SC1091,SC2154,SC2016
source "$(dirname "$0")/../../common/common.sh"
source "$common_directory/shell_commands.sh"
# Outside the launch directory, paths in /tmp are not staged.
root_directory=$(mktemp -d "$build_directory/respare-case.XXXXXX")
trap 'rm -rf "$work_directory" "$root_directory"' EXIT

# kill_old_job COMMANDS: runs them for 4 steps, and kills the publication after the second.
kill_old_job() {
    mkdir -p "$root_directory/$variant"/original/{run,restarts}
    cd "$root_directory/$variant/original/run" || exit 2
    echo 0 | tee pointer history > ../restarts/restart-0
    respare=${OLD_BUILD_DIRECTORY:-$build_directory}/respare kill_during_publication --ranks 1 --checkpoint-interval never \
        -- "$model" "for step in 1 2 3 4; do $1; [ \$step != 2 ] || echo >> blocker; done; exit 0"
    if [ -z "${CONTROL:-}${OLD_BUILD_DIRECTORY:-}" ]; then
        rm .respare/*/.respare/staging-*/{state-root,launch}
        local claim=(.respare/*/.respare/job)
        touch -r "${claim[0]}" ../claim-time
        truncate -s 33 "${claim[0]}"
        touch -r ../claim-time "${claim[0]}"
    fi
    wait_for_clock_tick
    cd ../.. || exit 2
}

# print_files DIRECTORY COMMAND: runs COMMAND in the next job.
print_files() { (cd "$1/run" && timeout -s KILL 60 "$respare" run --ranks 1 -- "$model" "$2" 2>> ../stderr < /dev/null | xargs); }

variant=outside
kill_old_job 'echo $step > ../restarts/restart-$step; echo $step > pointer; rm ../restarts/restart-$((step - 1))'
cp -a original copy
check_value "$(print_files copy 'cat pointer; ls ../restarts') $(ls original/restarts)" "2 restart-2 restart-2"
check_value "$(print_files original 'cat pointer; ls ../restarts')" "4 restart-4"

variant=appends
kill_old_job 'echo $step >> history; echo > ready-$step'
cp -r original copy
check_value "$(print_files copy 'cat history; echo ready-*')" "0 1 2 3 4 ready-1 ready-2 ready-3 ready-4"
[ "$failure_count" = 0 ]
