#include <stdio.h>
#include <stdlib.h>
#include <sys/resource.h>
#include <unistd.h>

int main(void) {
    struct rlimit limit;
    if (getrlimit(RLIMIT_LOCKS, &limit)) return 1;
#ifdef LOWERS_LIMIT
    limit.rlim_cur = 100;
#else
    limit.rlim_cur = limit.rlim_max;
#endif
    if (!getenv("CONTROL") && setrlimit(RLIMIT_LOCKS, &limit)) return 1;
    fputs("started\n", stderr);
    while (access(getenv("GATE_FILE_100"), F_OK) == 0) usleep(100000);
    return 0;
}
