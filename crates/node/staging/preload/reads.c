/* Lets a descriptor of a working copy read what another process has since written to the original. */
#include "wrap.h"

#include <errno.h>
#include <stdio.h>
#include <string.h>
#include <sys/syscall.h>
#include <time.h>

enum { MAX_DESCRIPTOR_COUNT = 1 << 16, UNCHECKED = 1 };

/* By descriptor: 0 if it is not watched, `UNCHECKED`, or the second of its last check. */
static uint32_t check_times[MAX_DESCRIPTOR_COUNT];

void watch_reads(int descriptor, bool is_watched) {
    if (descriptor >= 0 && descriptor < MAX_DESCRIPTOR_COUNT && (is_watched || check_times[descriptor]))
        check_times[descriptor] = is_watched ? UNCHECKED : 0;
}

/* Its buffers stay off the stack of any other read. */
__attribute__((noinline)) static void refresh_copy(int descriptor) {
    char own_path[PATH_MAX];
    read_descriptor_path(descriptor, own_path);
    if (!strstr(own_path, STAGING_MARKER)) return watch_reads(descriptor, false);
    text path = own_path;
    DECLARE_MESSAGE(message);
    forward_call(&message, &path, CALL_REFRESH_COPY, AT_FDCWD, 0);
}

static void prepare_read(int descriptor) {
    if (descriptor < 0 || descriptor >= MAX_DESCRIPTOR_COUNT || !check_times[descriptor]) return;
    int saved_errno = errno;
    uint32_t now = time(NULL);
    if (check_times[descriptor] != now) {
        check_times[descriptor] = now;
        refresh_copy(descriptor);
    }
    errno = saved_errno;
}

#define WRAP_READ(name, parameters, arguments)                                                     \
    DEFINE(ssize_t, name, parameters) { return prepare_read(file), NEXT(name) arguments; }

WRAP_READ(read, (int file, void *bytes, size_t size), (file, bytes, size))
WRAP_READ(__read_chk, (int file, void *bytes, size_t size, size_t capacity), (file, bytes, size, capacity))
WRAP_READ(pread, (int file, void *bytes, size_t size, off_t offset), (file, bytes, size, offset))
WRAP_READ(pread64, (int file, void *bytes, size_t size, off_t offset), (file, bytes, size, offset))

static int (*next_underflow)(FILE *stream);

static int fill_stream(FILE *stream) { return prepare_read(stream->_fileno), next_underflow(stream); }

__attribute__((constructor)) static void start_watching(void) {
    int saved_errno = errno;
    /* A signal handler may be the first to read, and must not call dlsym. */
    (void)NEXT(read), (void)NEXT(__read_chk), (void)NEXT(pread), (void)NEXT(pread64);
    next_underflow = dlsym(RTLD_NEXT, "_IO_file_underflow");
    replace_stream_function(next_underflow, fill_stream);
    errno = saved_errno;
}
