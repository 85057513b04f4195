#!/bin/bash
# Two jobs chain with `--output-directory --continue`; the first removes or renames an input.
# CONTROL=1 chains them in the launch directory, without those options.
source "$(dirname "$0")/../../common/common.sh"
compile_c
options=(--output-directory output --continue) output_directory=output
[ -z "${CONTROL:-}" ] || options=() output_directory=.

# run_chain OUTPUT_DIRECTORY COMMAND...: prints both exit statuses and the history.
run_chain() {
    cd "$(mktemp -d "$work_directory/chain.XXXX")"
    echo 0 > initial.txt
    for _ in 1 2; do timeout -s KILL 30 "${@:2}" < /dev/null 2> /dev/null && echo status=0 || echo "status=$?"; done
    echo history: && cat "$1/history.txt"
}

for variant in unlink rename; do
    expected=$(run_chain . "${mpiexec[@]}" -n 2 "$model" $variant | xargs)
    actual=$(run_chain $output_directory "$respare" run --ranks 2 "${options[@]}" -- "$model" $variant | xargs)
    printf '%s:\n  expected %s\n  got      %s\n' $variant "$expected" "$actual"
    [ "$actual" = "$expected" ] || failure_count=$((failure_count + 1))
done
exit $((failure_count > 0))
