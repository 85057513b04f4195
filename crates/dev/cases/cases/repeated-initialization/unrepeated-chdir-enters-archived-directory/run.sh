#!/bin/bash
# The program enters `out` if that exists. The user renames it, and a rank crashes, so the repeated test skips that chdir. Epochs
# later, a chdir to `out` must fail, and the program must create it. CONTROL=1 kills no rank.
# shellcheck disable=SC1091,SC2154,SC2034
source "$(dirname "$0")/../../common/common.sh"
source "$common_directory/shell_commands.sh"
mkdir -p "$work_directory"/{launch/out,flags}
cd "$work_directory/launch" || exit 2
echo archived > out/result
start_job --ranks 1 --checkpoint-interval 300ms --failure-timeout 10s --unprotected-directory "$work_directory/flags" -- "$model" \
    'test -e ../flags/start' \
    'if [ -d out ]; then (cd out; ls); fi; touch ../flags/listed; until [ -e ../flags/renamed ]; do sleep 0.02; done' \
    'test -e ../flags/end' 'cd out || { mkdir out; cd out; }; echo new > result'
wait_for_new_epochs 1
touch ../flags/start
wait_until test -e ../flags/listed
mv out out.1
[ -n "${CONTROL:-}" ] || crash_first_rank
touch ../flags/renamed
wait_for_new_epochs 3
touch ../flags/end
wait "$launcher_pid" || { tail -n 1 ../stderr; exit 2; }
variant=results
check_value "$(grep -s '' out/result out.1/result | xargs)" "out/result:new out.1/result:archived"
[ "$failure_count" = 0 ]
