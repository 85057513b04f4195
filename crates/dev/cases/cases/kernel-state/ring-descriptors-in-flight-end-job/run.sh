#!/bin/bash
# Needs root, to change to an unprivileged user. 72 Rust ranks on one node send to each other under a soft limit of 1,024
# open files and a higher hard limit. The result must equal that of root's job. CONTROL=1 sets a soft limit of 8,192.
source "$(dirname "$0")/../../common/common.sh"
soft_limit=1024
[ "${CONTROL:-}" != 1 ] || soft_limit=8192
compile_rust
user_id=$((40000 + RANDOM % 20000))
chmod 755 "$work_directory"
install -d -o $user_id "$work_directory"/{launch,temporary}
mkdir "$work_directory/reference"
ulimit -Sn $soft_limit && ulimit -Hn 16384 || exit 2
rank_count=${RANK_COUNT:-72}
job=(timeout 50 "$respare" run --ranks "$rank_count" --ranks-per-node "$rank_count" -- "$model")

cd "$work_directory/reference"
expected=$("${job[@]}" < /dev/null 2> /dev/null) || exit 2
cd ../launch
status=0
actual=$(setpriv --reuid $user_id --regid $user_id --clear-groups env HOME="$work_directory/temporary" \
    TMPDIR="$work_directory/temporary" "${job[@]}" < /dev/null 2> ../stderr) || status=$?
if [ $status = 0 ] && [ "$actual" = "$expected" ] && ! grep -q 'resumes from\|starts again' ../stderr; then echo RIGHT; exit 0; fi
echo "WRONG: status=$status"
tail -n 1 ../stderr
exit 1
