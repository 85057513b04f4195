/* Stops the first agent that is about to rename from or to the published `pointer`. It creates the directory
 * STOP_MARKER_PATH before, and RETURN_MARKER_PATH after the call. */
#include <fcntl.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>

__attribute__((constructor)) static void exclude_ranks(void) { unsetenv("LD_PRELOAD"); }

static int is_published_pointer(const char *path) {
    const char *slash = strrchr(path, '/');
    return !strcmp(slash ? slash + 1 : path, "pointer") && !strstr(path, ".respare");
}

int rename(const char *source, const char *target) {
    int is_selected = (is_published_pointer(source) || is_published_pointer(target)) && !mkdir(getenv("STOP_MARKER_PATH"), 0700);
    if (is_selected) raise(SIGSTOP);
    int result = renameat(AT_FDCWD, source, AT_FDCWD, target);
    if (is_selected) mkdir(getenv("RETURN_MARKER_PATH"), 0700);
    return result;
}
