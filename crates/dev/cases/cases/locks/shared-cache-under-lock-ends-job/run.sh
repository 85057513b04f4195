#!/bin/bash
# The program and another process each create the same small cache files under a lock, with equal bytes, if they cannot read them.
# The job must complete. CONTROL=1 uses no lock.
# shellcheck disable=SC1091,SC2154,SC2034,SC2016
source "$(dirname "$0")/../../common/common.sh"
source "$common_directory/shell_commands.sh"
mkdir "$work_directory/launch" "$work_directory/flags"
cd "$work_directory/launch" || exit 2
touch cache.lock
lock_command='flock 9'; [ -z "${CONTROL:-}" ] || lock_command=true
cat > ../fill_cache.sh <<END
exec 9< cache.lock; $lock_command
cat weights.\$1 > /dev/null 2>&1 || echo "weights of month \$1" > weights.\$1
END
# The other process fills one more entry during each attempt of the program.
start_job --ranks 1 --checkpoint-interval never --failure-timeout 10s --unprotected-directory "$work_directory/flags" -- "$model" \
    'for month in $(seq 12); do sh ../fill_cache.sh $month; done; echo result > result
    touch ../flags/filled; while [ -e ../flags/filled ]; do sleep 0.02; done'
has_filled_or_ended() { [ -e ../flags/filled ] || ! kill -0 "$launcher_pid" 2> /dev/null; }
for month in $(seq 13); do
    wait_until has_filled_or_ended
    [ -e ../flags/filled ] || break
    sh ../fill_cache.sh "$month"
    rm ../flags/filled
done
job_status=0
wait "$launcher_pid" || { job_status=$?; tail -n 2 ../stderr; }
variant="status and result"
check_value "$job_status $(cat result 2> /dev/null)" "0 result"
[ "$failure_count" = 0 ]
