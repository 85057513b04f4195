#!/bin/bash
# Another process writes temporary files during the first run of `respare verify`. After all runs, each file must lack
# the runs' writes, and have those of the other process if the logs can separate them.
source "$(dirname "$0")/../../common/common.sh"
source "$common_directory/job_events.sh"
mpicc.openmpi -O1 -o "$model" "$common_directory/file_operations.c"
export TMPDIR=$work_directory/scratch
mkdir "$TMPDIR" "$work_directory/case" && cd "$work_directory/case"
for name in held extended appended updated truncated shifted untouched; do echo 0123456789 > "$TMPDIR/$name"; done
cat > operations << END
0 open 1 $TMPDIR/held +
0 pwrite 1 5 3 1
0 put $TMPDIR/extended + 8 6 1
0 put $TMPDIR/appended wa 0 5 1
0 put $TMPDIR/updated + 5 5 1
0 put $TMPDIR/truncated + 5 2 1
0 truncate $TMPDIR/truncated 8
0 truncate $TMPDIR/truncated 11
0 put $TMPDIR/shifted + 5 5 1
0 put $TMPDIR/untouched + 5 9 1
0 mkdir $TMPDIR/ready
await 1
wait 100
0 pwrite 1 7 3 2
0 pwrite 1 2 1 3
END
touch ../release
timeout -s KILL 100 "$respare" verify --method kill --restores 2 -- "$model" operations ../release < /dev/null > ../report 2>&1 &
wait_until test -d "$TMPDIR/ready"
for name in held extended appended; do printf XX 1<> "$TMPDIR/$name"; done
echo other >> "$TMPDIR/updated"
sed -i s/^0/inserted/ "$TMPDIR/shifted"
truncate -s 1 ../release
wait $! || true

# compare_file NAME EXPECTED_WORDS
compare_file() {
    local actual
    actual=$(tr '\0\n' '? ' < "$TMPDIR/$1")
    [ "$actual" = "$2 " ] || { echo "WRONG: $1 has '$actual', expected '$2'"; failure_count=$((failure_count + 1)); }
}
for name in held extended appended; do compare_file "$name" XX23456789; done
compare_file updated "0123456789 other"
for name in truncated shifted untouched; do compare_file "$name" 0123456789; done
exit $((failure_count > 0))
