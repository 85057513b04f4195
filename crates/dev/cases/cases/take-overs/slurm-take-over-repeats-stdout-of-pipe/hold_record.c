/* Holds the first `respare run` of a job between its first write to stdout and the record of that write. */
#define _GNU_SOURCE
#include <fcntl.h>
#include <stdarg.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

int open64(const char *path, int flags, ...) {
    va_list arguments;
    va_start(arguments, flags);
    int mode = va_arg(arguments, int);
    va_end(arguments);
    while (flags & O_CREAT && strstr(path, "/printed-0")) pause();
    return syscall(SYS_openat, AT_FDCWD, path, flags, mode);
}
