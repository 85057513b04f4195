/* A reader that looks after each rename of an agent. It creates ../was-partial if `restart` has only one of its files. */
#include <errno.h>
#include <fcntl.h>
#include <stdio.h>
#include <string.h>
#include <sys/stat.h>
#include <unistd.h>

int rename(const char *source, const char *target) {
    int result = renameat(AT_FDCWD, source, AT_FDCWD, target), error = errno;
    if (strstr(target, "/publisher/") && access("restart/ice", F_OK) != access("restart/ocean", F_OK)) mkdir("../was-partial", 0700);
    errno = error;
    return result;
}
