#!/bin/bash
# A job is killed while it publishes, and the user then runs `respare verify` in its directory.
# CONTROL=1 first removes the state of the killed job.
# shellcheck source-path=SCRIPTDIR disable=SC2119,SC2154,SC2016
source "$(dirname "$0")/../../common/common.sh"
source "$(dirname "$0")/../../common/job_events.sh"
compile_c
mkdir "$work_directory/case" && cd "$work_directory/case" || exit 2
echo 1 > parameter.txt
command=("$respare" run --ranks 1 --checkpoint-interval 10m --events ../events.jsonl -- "$model")
"${command[@]}" 0 < /dev/null &> /dev/null
echo header > blocker
hold_publication blocker
"${command[@]}" 1000 < /dev/null &> /dev/null &
wait_for_held_publication
{ kill -KILL $! && wait $!; } 2> /dev/null || true
wait_until have_all_agents_exited ../events.jsonl
release_publication
[[ -e diagnostic.0 && $(< pointer) = restart.50 ]] || { echo "INVALID CASE: the kill has missed the publication"; exit 2; }
[ -z "${CONTROL:-}" ] || rm -r .respare
describe_files() { echo "pointer=$(< pointer) files=$(echo restart.*) diagnostics=$(find . -maxdepth 1 -name 'diagnostic.*' | wc -l)"; }
expected=$(describe_files)
timeout 40 "$respare" verify --restores 1 -- "$model" 0 < /dev/null || true
echo "expected: $expected; got: $(describe_files)"
[ "$(describe_files)" = "$expected" ]
