#!/bin/bash
# With --output-directory, the user renames a published directory that the program has created and entered. Later files must
# appear in the renamed directory, also after a restore, and inputs must stay visible. CONTROL=1 renames it after the job.
# shellcheck disable=SC1091,SC2154,SC2034
source "$(dirname "$0")/../../common/common.sh"
source "$common_directory/shell_commands.sh"
mpicc.openmpi -O1 "$common_directory/file_operations.c" -o "$model"
for variant in running restored; do
    mkdir -p "$work_directory/$variant/launch"
    cd "$work_directory/$variant/launch" || exit 2
    echo input > input
    printf '%s\n' '0 mkdir experiment' '0 chdir experiment' '0 sh echo job > first' 'await 1' '0 sh cat first ../input > second' > ../operations
    start_job --ranks 1 --output-directory ../output --checkpoint-interval 200ms --failure-timeout 20s \
        -- "$model" "$work_directory/$variant"/{operations,release}
    wait_until grep -qs 'await 1' ../output/stdout/rank-0.log
    [ -n "${CONTROL:-}" ] || { mv ../output/experiment{,.1}; mkdir ../output/experiment; }
    [ $variant != restored ] || crash_first_rank
    echo > ../release
    wait "$launcher_pid" || tail -n 1 ../stderr
    [ -z "${CONTROL:-}" ] || mv ../output/experiment{,.1}
    cd ../output || exit 2
    check_value "$(grep -r '' experiment* | sort | xargs)" "experiment.1/first:job experiment.1/second:input experiment.1/second:job"
done
[ "$failure_count" = 0 ]
