#!/bin/bash
# E3SM-Project/scream#2889: history files of N records, created inside the time loop and held open.
. "$(dirname "$0")/../../common/common.sh"
compile_c -lnetcdf
${CC:-cc} "$case_directory/dump.c" -o "$work_directory/dump" -lnetcdf
for variant in synced unsynced-classic unsynced-netcdf4; do compare_runs $variant --separate-output --timeout 30 --dump-command "$work_directory/dump" --command "$model" $variant; done
exit $((failure_count > 0))
