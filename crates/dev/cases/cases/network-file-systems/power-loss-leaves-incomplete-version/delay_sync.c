/* Makes each sync of the published `log` last for 2 s, and the last one until the power loss. The first uses up
   the budget for the syncs of an epoch's earlier versions. */
#include <stdio.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

int fsync(int descriptor) {
    char link[32], path[4096] = "";
    sprintf(link, "/proc/self/fd/%d", descriptor);
    if (readlink(link, path, sizeof path - 1) > 0 && strstr(path, ".mount/log")) sleep(access("step.10", F_OK) ? 2 : 60);
    return syscall(SYS_fsync, descriptor);
}
