/* Forwards file system calls to the agent; see src/location.rs and src/path_calls.rs. */
#ifndef RESPARE_FORWARD_H
#define RESPARE_FORWARD_H

#include <limits.h>
#include <stdbool.h>

/* The variants of PathCall in respare-output-client's protocol.rs. */
enum call_kind {
    CALL_OPEN,
    CALL_INSPECT,
    CALL_CHANGE_DIRECTORY,
    CALL_MAKE_DIRECTORY,
    CALL_REMOVE_FILE,
    CALL_REMOVE_DIRECTORY,
    CALL_MAKE_SYMBOLIC_LINK,
    CALL_RENAME,
    CALL_LINK,
    CALL_RESOLVE,
};

enum verdict {
    VERDICT_FAILED = -1, /* errno is set. */
    VERDICT_DONE = 0,    /* The agent has performed the operation. */
    VERDICT_PROCEED = 1, /* Call the next definition, with the path that `path` now points to. */
};

/* Receives the request and the reply, and holds a replaced path. */
struct message {
    unsigned char bytes[2 * PATH_MAX + 64];
    unsigned length;
};

#pragma GCC visibility push(hidden)
enum verdict forward_call(struct message *message, const char **path, enum call_kind kind,
                          int directory, int flags);
enum verdict forward_pair(enum call_kind kind, int source_directory, const char *source,
                          int target_directory, const char *target, unsigned flags);
bool is_in_output_directory(const char *path);
#pragma GCC visibility pop

#endif
