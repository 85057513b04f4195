/* Stops the first agent that is about to record that a step has published its name. It creates STOP_MARKER_PATH before. */
#include <fcntl.h>
#include <signal.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <unistd.h>

int symlink(const char *target, const char *path) {
    const char *extension = strrchr(path, '.');
    if (extension && !strcmp(extension, ".step") && !mkdir(getenv("STOP_MARKER_PATH"), 0700)) raise(SIGSTOP);
    return symlinkat(target, AT_FDCWD, path);
}
