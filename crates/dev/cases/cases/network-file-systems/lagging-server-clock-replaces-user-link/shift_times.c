/* Adds OFFSET_SECONDS to the times that `statx` reports on the file system of SECOND_DIRECTORY, as its server's clock would. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <stdlib.h>
#include <sys/stat.h>
#include <sys/sysmacros.h>

int statx(int directory, const char *path, int flags, unsigned mask, struct statx *status) {
    struct stat second;
    int result = ((typeof(&statx))dlsym(RTLD_NEXT, "statx"))(directory, path, flags, mask, status);
    if (!result && !stat(getenv("SECOND_DIRECTORY"), &second) && second.st_dev == makedev(status->stx_dev_major, status->stx_dev_minor)) {
        status->stx_mtime.tv_sec += atoi(getenv("OFFSET_SECONDS"));
        status->stx_ctime.tv_sec += atoi(getenv("OFFSET_SECONDS"));
    }
    return result;
}
