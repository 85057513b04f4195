#!/bin/bash
# A job of the previous release (64bc346) in experiment/run writes its restarts to ../restarts, and is killed during a
# publication. The user copies the experiment with `cp -a`, and runs this build in the copy. In both directories, the
# pointer must name a restart that exists. Without OLD_BUILD_DIRECTORY, this build runs the first job, and the marker
# `state-root`, which 64bc346 does not write, is removed. CONTROL=1 runs all jobs with this build.
source "$(dirname "$0")/../../common/common.sh"
source "$common_directory/shell_commands.sh"
# Outside the launch directory, paths in /tmp are not staged.
root_directory=$(mktemp -d "$build_directory/respare-case.XXXXXX")
trap 'rm -rf "$work_directory" "$root_directory"' EXIT
old_respare=${OLD_BUILD_DIRECTORY:-$build_directory}/respare; [ -z "${CONTROL:-}" ] || old_respare=$respare

mkdir -p "$root_directory"/original/{run,restarts}
cd "$root_directory/original/run" || exit 2
echo 0 | tee pointer > ../restarts/restart-0
respare=$old_respare kill_during_publication --ranks 1 --checkpoint-interval never -- "$model" 'for step in 1 2 3 4; do
    echo $step > ../restarts/restart-$step; echo $step > pointer; rm ../restarts/restart-$((step - 1))
    [ $step != 2 ] || echo $step >> blocker
done; exit 0'
[ -n "${CONTROL:-}${OLD_BUILD_DIRECTORY:-}" ] || rm .respare/*/.respare/staging-*/state-root
cp -a "$root_directory/original" "$root_directory/copy"
for variant in copy original; do
    cd "$root_directory/$variant/run" || exit 2
    timeout -s KILL 60 "$respare" run --ranks 1 -- "$model" true < /dev/null &> ../log || echo "$variant: status $?"
    restart_name=restart-$(cat pointer)
    [ ! -e "../restarts/$restart_name" ] || continue
    echo "WRONG: the pointer of the $variant names $restart_name, and its restarts are: $(echo ../restarts/*)"
    failure_count=$((failure_count + 1))
done
[ "$failure_count" = 0 ]
