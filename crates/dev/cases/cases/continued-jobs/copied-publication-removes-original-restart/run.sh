#!/bin/bash
# A job in experiment/run writes its restarts to ../restarts, and is killed during a publication. The user copies the
# experiment with `cp -a`, and continues in the copy. CONTROL=1 keeps the restarts in the launch directory.
source "$(dirname "$0")/../../common/common.sh"
source "$common_directory/job_events.sh"
# Outside the launch directory, paths in /tmp are not staged.
root_directory=$(mktemp -d "$build_directory/respare-case.XXXXXX")
[ -n "${KEEP_WORK_DIRECTORY:-}" ] || trap 'rm -rf "$work_directory" "$root_directory"' EXIT
mpicc.openmpi -O1 -I"$common_directory" "$case_directory/model.c" -o "$model"
restart_directory=../restarts
[ -z "${CONTROL:-}" ] || restart_directory=restarts
command=("$respare" run --ranks 2 --checkpoint-interval 500ms --events "$work_directory/events.jsonl" -- "$model" "$restart_directory")

mkdir -p "$root_directory/original/run/$restart_directory"
cd "$root_directory/original/run" || exit 2
echo header > blocker
hold_publication blocker
"${command[@]}" 99 < /dev/null &> /dev/null &
launcher_pid=$!
wait_for_held_publication
mapfile -t agent_pids < <(list_agent_pids "$work_directory/events.jsonl")
kill_together "${agent_pids[@]/#/-}" $launcher_pid
wait $launcher_pid 2> /dev/null || true
wait_until have_all_agents_exited "$work_directory/events.jsonl"
release_publication
[[ -e $restart_directory/restart-6.0 && $(cat pointer) = 5 ]] || { echo "INVALID CASE: the kill has missed the publication"; exit 2; }

cp -a "$root_directory/original" "$root_directory/copy"
cd "$root_directory/copy/run" || exit 2
timeout -s KILL 40 "${command[@]}" 8 < /dev/null &> "$work_directory/log" || echo "the job in the copy has status $?"
for name in original copy; do
    cd "$root_directory/$name/run" || exit 2
    part_count=$(find $restart_directory -name "restart-$(cat pointer).*" | wc -l)
    [ "$part_count" != 150 ] || continue
    echo "WRONG: the pointer names an incomplete restart in the $name: $part_count of 150 files of step $(cat pointer)"
    failure_count=$((failure_count + 1))
done
exit $((failure_count > 0))
