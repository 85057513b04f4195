#!/bin/bash
# A job with --continue starts in a `cp -r` copy of the launch directory. It must see an input with new content, but none
# that the first job has replaced or removed. So must the next job, after an edit in that directory.
# CONTROL=1 copies with `cp -a`.
source "$(dirname "$0")/../../common/common.sh"
compile_c

# check_job COMMAND EXPECTED_STDOUT
check_job() {
    local actual
    actual=$(timeout -s KILL 30 "$respare" run --ranks 2 --output-directory "$work_directory/output" --continue \
        -- "$model" "$1" < /dev/null 2> "$work_directory/stderr" | xargs)
    echo "expected $2; got $actual"
    [ "$actual" = "$2" ] || failure_count=$((failure_count + 1))
}

mkdir -p "$work_directory/case/old" && cd "$work_directory/case"
echo 0 | tee kept edited > old/field
touch flag
ln -s old link
check_job 'echo 1 | tee kept edited; rm -r flag old link; ln -s kept link' 1
copy_option=-r; [ -z "${CONTROL:-}" ] || copy_option=-a
cp "$copy_option" . ../copy && cd ../copy
echo 2 > edited
check_job 'cat kept edited; readlink link; ls; echo 3 > kept' '1 2 kept edited kept link'
# The first content, written again in this directory, could also be a `touch`.
echo 0 > kept
check_job 'cat kept' ''
grep -q 'the input .*/kept has a new modification time' "$work_directory/stderr" || failure_count=$((failure_count + 1))
echo 4 > kept
check_job 'cat kept' 4
exit $((failure_count > 0))
