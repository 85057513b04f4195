/* A preloaded library that repeats the checkpoint call of step $STALL_STEP_<generation> until the
 * process is killed. A test thus chooses the step that is restored. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

/* A restarted process waits while the file $STALL_FILE exists. */
__attribute__((constructor)) static void wait_for_release(void) {
    const char *generation = getenv("RESPARE_GENERATION");
    while (generation && atoi(generation) > 0 && access(getenv("STALL_FILE"), F_OK) == 0)
        usleep(1000);
}

int respare_checkpoint(uint64_t step) {
    int (*checkpoint)(uint64_t) = dlsym(RTLD_NEXT, __func__);
    char name[64];
    snprintf(name, sizeof name, "STALL_STEP_%s", getenv("RESPARE_GENERATION"));
    const char *stall_step = getenv(name);
    int status = checkpoint(step);
    while (status >= 0 && stall_step && strtoull(stall_step, NULL, 10) == step) {
        usleep(1000);
        status = checkpoint(step);
    }
    return status;
}
