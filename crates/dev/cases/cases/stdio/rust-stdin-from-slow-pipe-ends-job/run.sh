#!/bin/bash
# A Rust program reads all of stdin in create_state, as docs/integration.md allows. Stdin is a pipe that ends after
# the ranks have started. With CONTROL=1 the same pipe has ended before.
# shellcheck disable=SC1091,SC2154
. "$(dirname "$0")/../../common/common.sh"
compile_rust
cd "$work_directory" || exit 2
produce_input() {
    echo 42
    for _ in $(seq 600); do
        [ -z "${CONTROL:-}" ] && [ "$(grep -sc rank_started events)" != 2 ] || return 0
        sleep 0.05
    done
}
status=0
produce_input | timeout 40 "$respare" run --ranks 2 --failure-timeout 5s --events events -- "$model" > stdout 2> stderr || status=$?
echo "status=$status stdout=$(cat stdout), expected status=0 stdout=42"
if [ "$status" = 0 ] && [ "$(cat stdout)" = 42 ]; then exit 0; fi
grep 'has a position in stdin' stderr || exit 2
exit 1
