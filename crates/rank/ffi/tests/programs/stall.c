/* A preloaded library that repeats the checkpoint call of step N while the file $STALL_DIRECTORY/N
 * exists. A test thus chooses the step that is restored. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <inttypes.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

int respare_checkpoint(uint64_t step) {
    int (*checkpoint)(uint64_t) = dlsym(RTLD_NEXT, __func__);
    char path[4096];
    snprintf(path, sizeof path, "%s/%" PRIu64, getenv("STALL_DIRECTORY"), step);
    int status = checkpoint(step);
    while (status >= 0 && access(path, F_OK) == 0) {
        usleep(1000);
        status = checkpoint(step);
    }
    return status;
}
