/* Renames $MOVED_DIRECTORY once, just before a process opens a path that contains $TRIGGER_TEXT. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>

int open64(const char *path, int flags, mode_t mode) {
    const char *text = getenv("TRIGGER_TEXT");
    if (text && strstr(path, text) && !mkdir(getenv("MARKER_DIRECTORY"), 0700))
        rename(getenv("MOVED_DIRECTORY"), getenv("NEW_DIRECTORY"));
    return ((int (*)(const char *, int, ...))dlsym(RTLD_NEXT, "open64"))(path, flags, mode);
}
