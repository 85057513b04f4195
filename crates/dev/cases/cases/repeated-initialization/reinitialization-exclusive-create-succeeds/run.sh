#!/bin/bash
# In a repeated initialization, mkdir and O_EXCL succeed on names that existed before the job.
. "$(dirname "$0")/../../common/common.sh"
compile_c
kill_steps=60; [ -z "${CONTROL:-}" ] || kill_steps=
for variant in mkdir open-exclusive wrapper; do
    for name in plain protected; do
        mkdir -p "$work_directory/$variant/$name/run-0"
        echo "result of an earlier job" | tee "$work_directory/$variant/$name/result-0" > "$work_directory/$variant/$name/run-0/result"
    done
done
for variant in mkdir open-exclusive; do
    compare_runs $variant --worker-index -1 --job-option=--snapshot=regions --kill-steps "$kill_steps" --command "$model" $variant
done
# Under images, the wrapper script is the part that is repeated.
compare_runs wrapper --worker-index -1 --ranks 1 --kill-steps "$kill_steps" --command \
    sh -c 'for index in 0 1 2 3; do mkdir run-$index 2> /dev/null && break; done; "$0" wrapper && mv result run-$index/' "$model"
exit $((failure_count > 0))
