#!/bin/bash
# The program overwrites restart-a in place with a longer state, makes `pointer` name it, and removes restart-b. The job is killed
# before it has published any of that. The user removes the obsolete restart-a, since `pointer` names restart-b, and runs the next job.
# `pointer` must then name a restart that exists. CONTROL=1 keeps restart-a.
# shellcheck disable=SC1091,SC2034,SC2154
source "$(dirname "$0")/../../common/common.sh"
source "$common_directory/shell_commands.sh"
mkdir "$work_directory/launch"
cd "$work_directory/launch" || exit 2
seq 1000 > restart-a
seq 2 1100 > restart-b
echo restart-b > pointer
kill_during_publication --ranks 1 --checkpoint-interval never -- "$model" \
    'echo step >> blocker; touch marker; seq 3 1200 1<> restart-a; echo restart-a > pointer; rm restart-b'
[ "$(cat pointer)" = restart-b ] || { echo "INVALID CASE: the pointer was published before the kill"; exit 2; }
[ -n "${CONTROL:-}" ] || rm restart-a
timeout -s KILL 50 "$respare" run --ranks 1 -- "$model" true < /dev/null 2> ../log || echo "status $?"
grep -i warn ../log || true
echo "the pointer names $(cat pointer); the files are: $(echo *)"
[ -e "$(cat pointer)" ] || { echo "THE POINTER NAMES NO RESTART"; exit 1; }
