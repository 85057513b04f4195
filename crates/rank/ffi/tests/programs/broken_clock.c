/* Preloaded into an agent, it makes one thread panic: Rust's Instant::now does that if the clock
 * fails. The clock fails for the thread NAME of process PID once $BROKEN_CLOCKS/PID-NAME exists. */
#define _GNU_SOURCE
#include <errno.h>
#include <limits.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

int clock_gettime(clockid_t clock, struct timespec *time) {
    char name[16], path[PATH_MAX];
    prctl(PR_GET_NAME, name);
    snprintf(path, sizeof path, "%s/%d-%s", getenv("BROKEN_CLOCKS"), getpid(), name);
    if (syscall(SYS_faccessat, -100 /* AT_FDCWD */, path, F_OK) != 0)
        return syscall(SYS_clock_gettime, clock, time);
    errno = EINVAL;
    return -1;
}
