#!/bin/bash
# A program renames a directory outside the launch directory that contains a FIFO. CONTROL=1 uses a regular file.
source "$(dirname "$0")/../../common/common.sh"
# Outside the launch directory, paths in /tmp are not staged.
root_directory=$(mktemp -d "$build_directory/respare-case.XXXXXX")
[ -n "${KEEP_WORK_DIRECTORY:-}" ] || trap 'rm -rf "$work_directory" "$root_directory" || true' EXIT
mpicc.openmpi -O1 -I"$common_directory" "$case_directory/model.c" -o "$model"
mkdir "$root_directory/"{launch,scratch}
cd "$root_directory/launch" || exit 2
if [ -n "${CONTROL:-}" ]; then touch ../scratch/commands; else mkfifo ../scratch/commands; fi
status=0
timeout -s KILL 40 "$respare" run --ranks 2 --checkpoint-interval 200ms -- "$model" < /dev/null || status=$?
[ $status = 137 ] || exit $((status ? 2 : 0))
echo "WRONG: the job hangs after an outside FIFO is renamed"
exit 1
