/* Replaces the glibc functions that change the attributes of a file. A descriptor can refer to an
 * input or a published file, so calls on descriptors are made on the working copy instead. */
#include "wrap.h"

#include <errno.h>
#include <fcntl.h>
#include <sys/types.h>

#define CHANGE CALL_CHANGE_ATTRIBUTES, AT_FDCWD, 0
#define CHANGE_AT CALL_CHANGE_ATTRIBUTES, at, flags
#define CHANGE_LINK CALL_CHANGE_ATTRIBUTES, AT_FDCWD, AT_SYMLINK_NOFOLLOW
#define CHANGE_EXTENDED CALL_CHANGE_EXTENDED_ATTRIBUTE, AT_FDCWD, 0

/* Evaluates `path_call` with the `path` of the working copy of `descriptor`, if it has one. */
#define WRAP_DESCRIPTOR(name, parameters, arguments, kind, path_call)                              \
    DEFINE(int, name, parameters) {                                                                \
        DECLARE_MESSAGE(message);                                                                  \
        text path = NULL;                                                                          \
        if (forward_descriptor(&message, &path, kind, descriptor) == FORWARD_FAILED) return -1;    \
        return path ? path_call : NEXT(name) arguments;                                            \
    }

/* clang-format off */
WRAP(int, chmod, (text path, mode_t mode), (path, mode), CHANGE)
WRAP(int, lchmod, (text path, mode_t mode), (path, mode), CHANGE_LINK)
WRAP(int, fchmodat, (int at, text path, mode_t mode, int flags), (at, path, mode, flags), CHANGE_AT)
WRAP(int, chown, (text path, uid_t user, gid_t group), (path, user, group), CHANGE)
WRAP(int, lchown, (text path, uid_t user, gid_t group), (path, user, group), CHANGE_LINK)
WRAP(int, fchownat, (int at, text path, uid_t user, gid_t group, int flags),
     (at, path, user, group, flags), CHANGE_AT)
WRAP(int, utime, (text path, void *times), (path, times), CHANGE)
WRAP(int, utimes, (text path, void *times), (path, times), CHANGE)
WRAP(int, lutimes, (text path, void *times), (path, times), CHANGE_LINK)
WRAP(int, futimesat, (int at, text path, void *times), (at, path, times),
     CALL_CHANGE_ATTRIBUTES, at, 0)
WRAP(int, utimensat, (int at, text path, void *times, int flags), (at, path, times, flags),
     CHANGE_AT)

WRAP(int, setxattr, (text path, text key, void *value, size_t size, int flags),
     (path, key, value, size, flags), CHANGE_EXTENDED)
WRAP(int, lsetxattr, (text path, text key, void *value, size_t size, int flags),
     (path, key, value, size, flags), CHANGE_EXTENDED)
WRAP(int, removexattr, (text path, text key), (path, key), CHANGE_EXTENDED)
WRAP(int, lremovexattr, (text path, text key), (path, key), CHANGE_EXTENDED)

WRAP_DESCRIPTOR(fchmod, (int descriptor, mode_t mode), (descriptor, mode), CALL_CHANGE_ATTRIBUTES,
                NEXT(chmod)(path, mode))
WRAP_DESCRIPTOR(fchown, (int descriptor, uid_t user, gid_t group), (descriptor, user, group),
                CALL_CHANGE_ATTRIBUTES, NEXT(chown)(path, user, group))
WRAP_DESCRIPTOR(futimes, (int descriptor, void *times), (descriptor, times),
                CALL_CHANGE_ATTRIBUTES, NEXT(utimes)(path, times))
WRAP_DESCRIPTOR(futimens, (int descriptor, void *times), (descriptor, times),
                CALL_CHANGE_ATTRIBUTES, NEXT(utimensat)(AT_FDCWD, path, times, 0))
WRAP_DESCRIPTOR(fsetxattr, (int descriptor, text key, void *value, size_t size, int flags),
                (descriptor, key, value, size, flags), CALL_CHANGE_EXTENDED_ATTRIBUTE,
                NEXT(setxattr)(path, key, value, size, flags))
WRAP_DESCRIPTOR(fremovexattr, (int descriptor, text key), (descriptor, key),
                CALL_CHANGE_EXTENDED_ATTRIBUTE, NEXT(removexattr)(path, key))
/* clang-format on */
