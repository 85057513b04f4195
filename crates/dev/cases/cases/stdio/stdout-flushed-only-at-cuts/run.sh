#!/bin/bash
# Under regions, the stdout of Python and of a second C stream is flushed only at cuts, so the merged order varies.
. "$(dirname "$0")/../../common/common.sh"
compile_c
# CONTROL=1 flushes in every step.
buffering=buffered; [ -z "${CONTROL:-}" ] || buffering=flushed
compare_runs python --worker-index -1 --job-option=--snapshot=regions --reference respare --kill-steps 60 \
    --command env -u PYTHONUNBUFFERED python3 "$case_directory/model.py" "$build_directory/librespare.so" $buffering
compare_runs c-stream --worker-index -1 --job-option=--snapshot=regions --reference respare --kill-steps 60 --command "$model" $buffering
exit $((failure_count > 0))
