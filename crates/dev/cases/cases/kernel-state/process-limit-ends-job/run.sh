#!/bin/bash
# Needs root, to change to an unprivileged user. Another process of that user exhausts `ulimit -u` for 3 s while a job
# runs. The program starts no process or thread, so the job must finish. CONTROL=1 leaves out that process.
source "$(dirname "$0")/../../common/common.sh"
source "$common_directory/job_events.sh"
mpicc.openmpi -O1 -I"$common_directory" "$case_directory/model.c" -o "$model"
user_id=$((40000 + RANDOM % 10000))
chmod 755 "$work_directory"
install -d -o $user_id "$work_directory"/{launch,log,temporary}
cd "$work_directory/launch"
as_user=(prlimit --nproc=300 setpriv --reuid "$user_id" --regid "$user_id" --clear-groups
    env HOME="$work_directory/temporary" TMPDIR="$work_directory/temporary")
expected=$(TMPDIR=$work_directory "${mpiexec[@]}" -n 2 "$model" < /dev/null) || exit 2

close_gate 20
"${as_user[@]}" timeout -s INT 60 "$respare" run --ranks 2 --checkpoint-interval 500ms --events ../log/events.jsonl -- "$model" \
    < /dev/null > ../stdout 2> ../stderr &
job_pid=$!
wait_until has_event_count ../log/events.jsonl epoch_saved 3
[ "${CONTROL:-}" = 1 ] || "${as_user[@]}" /usr/bin/python3 - 3 < "$case_directory/fill_process_limit.py" || exit 2
open_gates
status=0
wait $job_pid || status=$?
if [ $status = 0 ] && [ "$(cat ../stdout)" = "$expected" ]; then echo RIGHT; exit 0; fi
echo "WRONG: status=$status"
tail -n 1 ../stderr
exit 1
