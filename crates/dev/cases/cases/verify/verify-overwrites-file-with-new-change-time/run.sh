#!/bin/bash
# While the first run of `respare verify` computes, the user changes the mode of an earlier result in an unprotected directory,
# or makes a hard link to it, as `cp -al` does. The run then overwrites that result. Its content must return, or at least stay
# in the store. CONTROL=1 leaves the file alone.
# shellcheck disable=SC1091,SC2154
source "$(dirname "$0")/../../common/common.sh"
source "$common_directory/shell_commands.sh"
for variant in chmod hard-link; do
    export TMPDIR=$work_directory/$variant/scratch
    results=$work_directory/$variant/results
    mkdir -p "$TMPDIR" "$results" "$work_directory/$variant/launch"
    cd "$work_directory/$variant/launch" || exit 2
    echo 'earlier result' > "$results/table"
    timeout -s KILL 100 "$respare" verify --method kill --restores 1 --unprotected-directory "$results" -- "$model" \
        "touch $results/started; until test -e $results/resume; do sleep 0.05; done" "echo new > $results/table" \
        < /dev/null > ../report 2>&1 &
    verify_pid=$!
    wait_until test -e "$results/started"
    [ -n "${CONTROL:-}" ] || case $variant in
        chmod) chmod g+w "$results/table" ;;
        hard-link) cp -al "$results" ../backup ;;
    esac
    touch "$results/resume"
    # Status 1 means that this short program has ended before a restore. The files are restored all the same.
    wait "$verify_pid" || [ $? = 1 ] || { echo "INVALID CASE: $(tail -n 3 ../report)"; exit 2; }
    echo "files with the earlier content: $(grep -rlx 'earlier result' .. | wc -l)"
    check_value "$(cat "$results/table")" 'earlier result'
done
[ "$failure_count" = 0 ]
