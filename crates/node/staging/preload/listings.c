/* A descriptor of a staged directory refers to a listing, which the agent updates on request. */
#include "wrap.h"

#include <dirent.h>
#include <errno.h>
#include <string.h>
#include <sys/syscall.h>

bool is_listing(int descriptor) {
    char path[PATH_MAX];
    read_descriptor_path(descriptor, path);
    return strstr(path, STAGING_MARKER);
}

/* Call it before `descriptor` is read from its start. A renamed directory has another listing. */
__attribute__((noinline)) static void update_listing(int descriptor) {
    DECLARE_MESSAGE(message);
    text path = ".";
    if (forward_call(&message, &path, CALL_OPEN, descriptor, O_RDONLY) != FORWARD_PROCEED || *path != '/') return;
    char own_path[PATH_MAX];
    read_descriptor_path(descriptor, own_path);
    if (strcmp(path, own_path) != 0 && move_descriptor(descriptor, path, O_RDONLY))
        keep_identity(descriptor, true, message.staged_id);
}

static void prepare_listing(int descriptor) {
    int saved_errno = errno;
    if (is_listing(descriptor) && call_unstaged(SYS_lseek, descriptor, 0L, SEEK_CUR) == 0) update_listing(descriptor);
    errno = saved_errno;
}

DEFINE(DIR *, fdopendir, (int descriptor)) {
    prepare_listing(descriptor);
    return NEXT(fdopendir)(descriptor);
}

DEFINE(void, rewinddir, (DIR *stream)) {
    NEXT(rewinddir)(stream);
    prepare_listing(dirfd(stream));
}

DEFINE(void, seekdir, (DIR *stream, long position)) {
    NEXT(seekdir)(stream, position);
    if (position == 0) prepare_listing(dirfd(stream));
}
