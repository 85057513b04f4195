/* Holds `respare run` between a write to stdout and its record, once the file $HOLD_PATH exists. */
#define _GNU_SOURCE
#include <errno.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

int fdatasync(int descriptor) {
    struct stat file, output;
    int result = syscall(SYS_fdatasync, descriptor);
    if (result == 0 && !strcmp(program_invocation_short_name, "respare") && fstat(descriptor, &file) == 0 &&
        fstat(STDOUT_FILENO, &output) == 0 && file.st_ino == output.st_ino && unlink(getenv("HOLD_PATH")) == 0)
        for (;;) pause();
    return result;
}
