/* Finds the executables and libraries that the job has written. */
#ifndef RESPARE_PROGRAMS_H
#define RESPARE_PROGRAMS_H

#include "wrap.h"

#include <string.h>
#include <sys/stat.h>

/* How the paths of the agent's libraries start. */
#define AGENT_LIBRARY_PREFIX "/proc/"

static inline bool starts_with(text string, text prefix) {
    return strncmp(string, prefix, strlen(prefix)) == 0;
}

#pragma GCC visibility push(hidden)
/* `stat` as the kernel sees it. */
bool read_status(text path, struct stat *status);
bool translate_path(struct message *message, text *path);
#pragma GCC visibility pop

#endif
