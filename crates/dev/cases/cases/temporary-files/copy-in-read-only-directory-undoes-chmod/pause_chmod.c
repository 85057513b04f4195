/* Pauses an agent after it has made the working copy of "data" writable, until the flag "changed" exists. */
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <unistd.h>

int chmod(const char *path, mode_t mode) {
    int (*next_chmod)(const char *, mode_t) = dlsym(RTLD_NEXT, "chmod");
    struct stat status;
    const char *name = strrchr(path, '/');
    int must_pause = !getenv("CONTROL") && !strcmp(program_invocation_short_name, "respare") && name && !strcmp(name, "/data") &&
                     mode & S_IWUSR && !stat(path, &status) && !(status.st_mode & S_IWUSR);
    int result = next_chmod(path, mode);
    if (must_pause && result == 0) {
        int flags = open(getenv("FLAG_DIRECTORY"), O_RDONLY | O_CLOEXEC);
        close(openat(flags, "paused", O_WRONLY | O_CREAT | O_CLOEXEC, 0644));
        for (int count = 0; count < 1000 && faccessat(flags, "changed", F_OK, 0); count++) usleep(10000);
        close(flags);
    }
    return result;
}
