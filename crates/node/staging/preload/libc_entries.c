/* Redirects the entries of glibc's functions that are one system call each. glibc's internal calls,
 * and calls through a handle of libc, are then staged too, and none of them needs a signal. A call
 * whose entry is not redirected is trapped by the filter. */
#include "filter.h"
#include "wrap.h"

#ifdef __x86_64__

#include <gnu/lib-names.h>
#include <pthread.h>
#include <sys/syscall.h>

/* clang-format off */
#define FOR_EACH_CALL(X)                                                                           \
    X(mmap) X(ftruncate) X(truncate) X(fallocate) X(splice) X(creat) X(mknodat)                    \
    X(mkdir) X(mkdirat) X(rmdir) X(unlink) X(unlinkat) X(rename) X(renameat) X(renameat2)          \
    X(link) X(linkat) X(symlink) X(symlinkat) X(chmod) X(fchmod) X(chown) X(lchown) X(fchown)      \
    X(fchownat) X(utime) X(utimes) X(setxattr) X(lsetxattr) X(fsetxattr) X(removexattr)            \
    X(lremovexattr) X(fremovexattr) X(stat) X(lstat) X(access) X(readlink) X(chdir)                \
    X(readlinkat) X(statx) X(statfs) X(getxattr) X(lgetxattr) X(listxattr) X(llistxattr)
/* clang-format on */

#define DEFINE_ENTRY(name, function, number)                                                       \
    static long enter_##name(long first, long second, long third, long fourth, long fifth, long sixth) { \
        return function(number, (long[]){first, second, third, fourth, fifth, sixth});             \
    }

static long call_for_libc(long number, long *arguments) { return call_for(CALLER_LIBC, number, arguments); }

/* `open` is a cancellation point, and blocks on a FIFO. */
static long call_cancellably(long number, long *arguments) {
    if (!staged_call_depth) return call_for_libc(number, arguments);
    int previous_type;
    pthread_setcanceltype(PTHREAD_CANCEL_ASYNCHRONOUS, &previous_type);
    long result = call_for_libc(number, arguments);
    pthread_setcanceltype(previous_type, &previous_type);
    return result;
}

#define DEFINE_PLAIN_ENTRY(name) DEFINE_ENTRY(name, call_for_libc, SYS_##name)
FOR_EACH_CALL(DEFINE_PLAIN_ENTRY)
DEFINE_ENTRY(open, call_cancellably, SYS_open)
DEFINE_ENTRY(openat, call_cancellably, SYS_openat)
DEFINE_ENTRY(__open_nocancel, call_for_libc, SYS_open)
DEFINE_ENTRY(fstatat, call_for_libc, SYS_newfstatat)

#define LIST_ENTRY(name) {#name, enter_##name},
static const struct entry {
    text name;
    void *target;
} ENTRIES[] = {FOR_EACH_CALL(LIST_ENTRY) LIST_ENTRY(open) LIST_ENTRY(openat)
                   LIST_ENTRY(__open_nocancel) LIST_ENTRY(fstatat)};

bool write_jump(int memory, const void *code, const void *target) {
    enum { JUMP_OPCODE = 0xe9, JUMP_LENGTH = 5 };
    intptr_t distance = (intptr_t)target - (intptr_t)code - JUMP_LENGTH;
    uint64_t jump = (uint64_t)distance << 8 | JUMP_OPCODE;
    return distance == (int32_t)distance && CALL_KERNEL(SYS_pwrite64, memory, &jump, JUMP_LENGTH, code) == JUMP_LENGTH;
}

void redirect_libc_entries(void) {
    void *(*open_library)(text, int) = dlsym(RTLD_NEXT, "dlopen");
    void *library = open_library ? open_library(LIBC_SO, RTLD_LAZY | RTLD_NOLOAD) : NULL;
    /* A redirected entry must not need the loader. */
    (void)get_next_syscall();
    int memory = open_own_memory();
    for (size_t index = 0; library && index < sizeof ENTRIES / sizeof *ENTRIES; index++) {
        void *entry = dlsym(library, ENTRIES[index].name);
        if (entry) write_jump(memory, entry, ENTRIES[index].target);
    }
    call_unstaged(SYS_close, memory);
    /* An older glibc lacks some of the names. */
    dlerror();
}

#endif
