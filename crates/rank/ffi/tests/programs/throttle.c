/* A preloaded library that delays each step, by more as the steps go on, while the file
 * $THROTTLE_FILE exists. A test thus injects its faults before the program ends, on any machine. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <stdint.h>
#include <stdlib.h>
#include <unistd.h>

static int delay_call(const char *name, uint64_t step) {
    for (uint64_t count = 0; count < 2 + step * step / 20; count++)
        if (access(getenv("THROTTLE_FILE"), F_OK) == 0) usleep(1000);
    return ((int (*)(uint64_t))dlsym(RTLD_NEXT, name))(step);
}

int respare_checkpoint(uint64_t step) { return delay_call(__func__, step); }
int respare_begin_checkpoint(uint64_t step) { return delay_call(__func__, step); }
