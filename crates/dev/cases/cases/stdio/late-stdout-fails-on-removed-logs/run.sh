#!/bin/bash
# A job is killed while it publishes an epoch with stdout. The user then removes or edits that job's logs. The next job
# must run, and must neither overwrite the edit nor leave NUL bytes in a log. CONTROL=1 leaves the logs as they are.
# shellcheck disable=SC1091,SC2154
source "$(dirname "$0")/../../common/common.sh"
source "$common_directory/shell_commands.sh"

run_next_job() {
    timeout -s KILL 120 "$respare" run --ranks 1 -- "$model" 'cat result' 2>> ../stderr < /dev/null || echo "status $?"
}

for variant in removed-directory removed-log appended-note removed-after-completion; do
    mkdir -p "$work_directory/$variant/launch"
    cd "$work_directory/$variant/launch" || exit 2
    kill_during_publication --ranks 1 --checkpoint-interval 200ms -- "$model" 'echo first' \
        "grep -qs first $PWD/../stderr || exit 1" 'echo second; echo line >> blocker; echo complete > result' false
    logs=$(echo .respare/*/stdout)
    [ $variant != removed-after-completion ] || check_value "$(run_next_job)" complete
    [ -n "${CONTROL:-}" ] || case $variant in
        removed-directory | removed-after-completion) rm -r "$logs" ;;
        removed-log) gzip "$logs/rank-0.log" ;;
        appended-note) echo 'note of the user' >> "$logs/rank-0.log" ;;
    esac
    check_value "$(run_next_job)" complete
    check_value "$(find .respare -name rank-0.log -exec cat {} + | tr -cd '\0' | wc -c) NUL bytes" '0 NUL bytes'
    if [ $variant = appended-note ] && [ -z "${CONTROL:-}" ]; then
        check_value "$(grep -c 'note of the user' "$logs/rank-0.log") notes" '1 notes'
    fi
done
[ "$failure_count" = 0 ]
