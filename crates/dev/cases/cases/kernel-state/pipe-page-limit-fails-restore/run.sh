#!/bin/bash
# Needs root, to change to an unprivileged user. One node of 8 ranks runs `model | cat`, and is killed. The ranks' pipes
# exceed fs.pipe-user-pages-soft, as those of a node with 256 ranks do; hold_pipes.py stands for the other ranks.
# CONTROL=1 leaves room for 400 pipes in place of 32.
source "$(dirname "$0")/../../common/common.sh"
source "$common_directory/job_events.sh"
[ "$(cat /proc/sys/fs/pipe-user-pages-soft)" != 0 ] || exit 2
free_pipe_count=${FREE_PIPE_COUNT:-32}
[ "${CONTROL:-}" != 1 ] || free_pipe_count=400
mpicc.openmpi -O1 -I"$common_directory" "$case_directory/model.c" -o "$model"
user_id=$((40000 + RANDOM % 20000))
chmod 755 "$work_directory"
install -d -o $user_id "$work_directory"/{launch,log,temporary}
cd "$work_directory/launch"
as_user=(setpriv --reuid "$user_id" --regid "$user_id" --clear-groups env HOME="$work_directory/temporary" TMPDIR="$work_directory/temporary")
printf '#!/bin/bash\n"$@" | cat\n' > ../wrapper
chmod 755 ../wrapper
expected=$(TMPDIR=$work_directory "${mpiexec[@]}" -n 8 ../wrapper "$model" < /dev/null) || exit 2

"${as_user[@]}" /usr/bin/python3 - "$free_pipe_count" < "$case_directory/hold_pipes.py" > ../holder &
holder_pid=$!
trap 'kill $holder_pid; rm -rf "$work_directory"' EXIT
wait_until grep -q ready ../holder
close_gate 20
"${as_user[@]}" timeout 90 "$respare" run --ranks 8 --ranks-per-node 8 --checkpoint-interval 300ms --events ../log/events.jsonl \
    -- "$work_directory/wrapper" "$model" < /dev/null > ../stdout 2> ../stderr &
job_pid=$!
wait_until has_event_count ../log/events.jsonl epoch_saved 3
kill_together "-$(get_rank_node ../log/events.jsonl 0 pid)"
wait_until has_event_count ../log/events.jsonl recovery_started 1
open_gates
status=0
wait $job_pid || status=$?
if [ $status = 0 ] && [ "$(cat ../stdout)" = "$expected" ]; then echo "RIGHT: $(grep -c recovery_started ../log/events.jsonl) rollbacks"; exit 0; fi
echo "WRONG: status=$status"
tail -n 2 ../stderr
exit 1
