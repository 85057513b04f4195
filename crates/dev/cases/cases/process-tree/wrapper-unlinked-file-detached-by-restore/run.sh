#!/bin/bash
# A restore gives the rank a new inode for an unlinked file that it shares with its wrapper. CONTROL=1 omits the kill.
# shellcheck disable=SC1091,SC2016,SC2154
. "$(dirname "$0")/../../common/common.sh"
compile_c
export TMPDIR=$work_directory/tmp
mkdir "$TMPDIR"
kill_steps=20; [ -z "${CONTROL:-}" ] || kill_steps=

# compare_wrapper LABEL SCRIPT: in SCRIPT, $0 is the model and $scratch is an unused temporary path.
compare_wrapper() {
    compare_runs "$1" --worker-index -1 --kill-steps "$kill_steps" --command bash -c \
        'rank=${OMPI_COMM_WORLD_RANK:-$RESPARE_RANK}; scratch=$TMPDIR/$1-${PWD##*/}-$rank; '"$2" "$model" "$1"
}

export DRIVER_SOURCE='
import subprocess, sys, tempfile
with tempfile.TemporaryFile() as output:
    subprocess.run([sys.argv[1]], stdout=output, check=True)
    output.seek(0)
    sys.stdout.buffer.write(output.read())'
compare_wrapper python-temporary-file 'python3 -c "$DRIVER_SOURCE" "$0" > "out.$rank"'
exit $((failure_count > 0))
