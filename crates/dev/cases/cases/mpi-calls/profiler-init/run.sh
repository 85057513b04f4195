#!/bin/bash
# A tool that reaches MPI through dlsym(RTLD_NEXT, "PMPI_Init_thread"), as Darshan does; preloaded, and linked.
. "$(dirname "$0")/../../common/common.sh"
cc -shared -fPIC -D_GNU_SOURCE "$case_directory/tool.c" -o "$work_directory/tool.so"
compile_c
LD_PRELOAD=$work_directory/tool.so compare_runs preloaded --separate-output --timeout 30 --command "$model"
compile_c -Wl,--no-as-needed "$work_directory/tool.so"
compare_runs linked --separate-output --timeout 30 --command "$model"
exit $((failure_count > 0))
