#!/bin/bash
# A job removes an input, and its successor is killed while another holder keeps its lock. The advice of the next job's
# refusal must let that job run, with the input still removed. With CONTROL=1 nobody keeps the lock.
source "$(dirname "$0")/../../common/common.sh"
source "$common_directory/job_events.sh"
mpicc.openmpi -O1 -o "$model" "$common_directory/file_operations.c"
mkdir "$work_directory/case" && cd "$work_directory/case"
touch input ../release
command=("$respare" run --ranks 1 --failure-timeout 5s --output-directory ../output --continue -- "$model" ../operations ../release)
echo '0 unlink input' > ../operations
"${command[@]}" < /dev/null > /dev/null 2>&1
echo 'await 1' > ../operations
"${command[@]}" < /dev/null > /dev/null 2> ../stderr &
launcher_pid=$!
wait_until grep -qs 'await 1' ../stderr
exec 9< "$(find ../output/.respare -maxdepth 1 -name 'lock-*' -printf '%T@ %p\n' | sort -n | tail -n 1 | cut -d ' ' -f 2)"
[ -n "${CONTROL:-}" ] || python3 -c 'import fcntl; fcntl.fcntl(9, fcntl.F_OFD_SETLK, bytes(32))'
kill -KILL $launcher_pid
wait $launcher_pid 2> /dev/null || true
echo '0 get input' > ../operations
if ! "${command[@]}" < /dev/null > ../stdout 2> ../stderr 9<&-; then
    path=$(sed -n 's/.*is still running in.* remove \([^ ]*\).*/\1/p' ../stderr)
    [[ "$(realpath "$path")" = "$(realpath ../output)"/* ]] || { echo "INVALID CASE: $(tail -n 1 ../stderr)"; exit 2; }
    rm -r "$path"
    if grep -q 'create an empty file of that name' ../stderr; then touch "$path"; fi
    "${command[@]}" < /dev/null > ../stdout 2> ../stderr 9<&- || true
fi
grep -q ENOENT ../stdout || { echo "WRONG: $(cat ../stdout) $(tail -n 1 ../stderr)"; exit 1; }
