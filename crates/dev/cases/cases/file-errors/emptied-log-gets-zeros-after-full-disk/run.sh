#!/bin/bash
# Stdout is appended to a log whose disk fills up. The user copies the log elsewhere and empties it, as logrotate's
# copytruncate does, and removes another file. The copy and the log together must be the program's stdout.
# CONTROL=1 only removes the other file. Needs root.
# shellcheck disable=SC1091,SC2154
[ -n "${IS_IN_NAMESPACE:-}" ] || IS_IN_NAMESPACE=1 exec unshare --mount bash "$0" "$@"
source "$(dirname "$0")/../../common/common.sh"
mpicc.mpich -O1 -I"$common_directory" "$case_directory/model.c" -o "$model"
cd "$work_directory" || exit 2
mkdir disk launch
mount -t tmpfs -o size=4M tmpfs disk || exit 2
head -c $((4096 * 1024 - 400 * 1024)) /dev/zero > disk/filler
touch copy
close_gate 60
(cd launch && exec timeout -s KILL 100 "$respare" run --ranks 2 --checkpoint-interval 300ms -- "$model") \
    < /dev/null >> disk/log 2> stderr &
launcher_pid=$!
until grep -qs 'stdout is delayed' stderr; do
    kill -0 $launcher_pid 2> /dev/null || { echo "INVALID CASE: no write has waited for space"; exit 2; }
    sleep 0.05
done
[ -n "${CONTROL:-}" ] || { cp disk/log copy; : > disk/log; }
rm disk/filler
open_gates
wait $launcher_pid || exit 2
cat copy disk/log > actual
umount disk
for ((line = 0; line < 10000; line++)); do printf 'line %06d %0200d\n' $line 0; done > expected
cmp expected actual && exit 0
echo "WRONG: stdout differs, and has $(tr -dc '\0' < actual | wc -c) zero bytes"
exit 1
