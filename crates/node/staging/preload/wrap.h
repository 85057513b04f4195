/* Macros that replace a glibc function. */
#ifndef RESPARE_WRAP_H
#define RESPARE_WRAP_H

#include "forward.h"

#include <dlfcn.h>
#include <stddef.h>

typedef const char *text;

/* Defines the symbol `name` under another C name, so that glibc's prototypes do not interfere. */
#define DECLARE(type, name, parameters) type wrap_##name parameters __asm__(#name)
#define DEFINE(type, name, parameters)                                                             \
    DECLARE(type, name, parameters);                                                               \
    type wrap_##name parameters

/* The definition of `name` that this library hides. */
#define NEXT(name)                                                                                 \
    ({                                                                                             \
        static void *next;                                                                         \
        if (!next) next = dlsym(RTLD_NEXT, #name);                                                 \
        (__typeof__(&wrap_##name))next;                                                            \
    })

/* Returns from the function unless the call must proceed, possibly with another `path`. The other
 * arguments are the kind of call, the directory descriptor and the open flags. */
#define FORWARD(type, ...)                                                                         \
    DECLARE_MESSAGE(message);                                                                      \
    enum forward_result status = forward_call(&message, &path, __VA_ARGS__);                       \
    if (status != FORWARD_PROCEED) return _Generic((type)0, void *: NULL, default: status)

#define WRAP(type, name, parameters, arguments, ...)                                               \
    DEFINE(type, name, parameters) {                                                               \
        FORWARD(type, __VA_ARGS__);                                                                \
        return NEXT(name) arguments;                                                               \
    }

/* Also wraps the large-file twin of `name`. */
#define WRAP_BOTH(type, name, ...) WRAP(type, name, __VA_ARGS__) WRAP(type, name##64, __VA_ARGS__)

/* `stat` and `lstat` as the program sees them, on any version of glibc. */
#pragma GCC visibility push(hidden)
int stat_target(text path, void *result);
int stat_link(text path, void *result);
/* Returns `result`, that of a call that changes `path`, and reports a full disk. */
long check_change_result(text path, long result);
/* `fstatat` without staging. */
int stat_unstaged(int at, text path, void *result, int flags);
#pragma GCC visibility pop

#define INSPECT CALL_INSPECT, AT_FDCWD, 0
#define INSPECT_AT CALL_INSPECT, at, flags
#define INSPECT_LINK CALL_INSPECT, AT_FDCWD, AT_SYMLINK_NOFOLLOW

#endif
