/* With KILL_AT_WRITE, kills an agent that is about to write to events.jsonl. With BARRIER_DIRECTORY, the first rename over
 * that file's lock, and the first write to it, each wait up to 3 s for that of a second agent, as with a slow server. */
#include <fcntl.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

__attribute__((constructor)) static void exclude_ranks(void) { unsetenv("LD_PRELOAD"); }

static void wait_for_second_agent(const char *name) {
    char first[256], second[256];
    const char *directory = getenv("BARRIER_DIRECTORY");
    if (!directory) return;
    snprintf(first, sizeof first, "%s/%s-first", directory, name);
    snprintf(second, sizeof second, "%s/%s-second", directory, name);
    if (mkdir(first, 0700)) mkdir(second, 0700);
    else for (int count = 0; count < 300 && access(second, F_OK); count++) usleep(10000);
}

int rename(const char *source, const char *target) {
    if (strstr(target, ".respare-lock")) wait_for_second_agent("rename");
    return renameat(AT_FDCWD, source, AT_FDCWD, target);
}

ssize_t write(int descriptor, const void *bytes, size_t length) {
    char link[64], path[512] = "";
    snprintf(link, sizeof link, "/proc/self/fd/%d", descriptor);
    if (readlink(link, path, sizeof path - 1) > 0 && strstr(path, "/events.jsonl")) {
        if (getenv("KILL_AT_WRITE")) kill(getpid(), SIGKILL);
        wait_for_second_agent("write");
    }
    return syscall(SYS_write, descriptor, bytes, length);
}
