#!/bin/bash
# `respare run` gets SIGINT while it publishes a saved epoch. CONTROL=1 sends it after that publication.
source "$(dirname "$0")/../../common/common.sh"
source "$common_directory/job_events.sh"
compile_c
mkdir "$work_directory/case" && cd "$work_directory/case"

timeout --foreground -s KILL 60 "$respare" run --ranks 1 --checkpoint-interval 1s --events ../events -- "$model" \
    < /dev/null > ../stdout 2> ../stderr &
for _ in $(seq 10000); do [ ! -e field.0 ] || break; sleep 0.002; done
[ -z "${CONTROL:-}" ] || wait_until grep -q 'field 1499' ../stdout
kill -INT $!
wait $! || echo "status=$?"

file_count=$(find . -maxdepth 1 -name 'field.*' | wc -l)
line_count=$(grep -rh 'wrote field' ../stdout . | sort -u | wc -l)
tail -n 2 ../stderr
echo "expected one line of stdout, printed or below .respare, for each of $file_count published files; got $line_count"
[ "$line_count" -ge "$file_count" ]
