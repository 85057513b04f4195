/* Refuses a rank's writes to memory that its image does not hold, and that no cut can see later. */
#include "wrap.h"

#include <fcntl.h>
#include <linux/magic.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <sys/statfs.h>
#include <sys/syscall.h>
#include <unistd.h>

enum { MIN_HUGE_PAGE_BYTES = 2 << 20 };

/* The library for process images defines it. */
__attribute__((weak)) bool respare_is_image_rank(void);

static bool is_image_rank(void) { return respare_is_image_rank && respare_is_image_rank(); }

/* `fstatfs` asks the server of a network file system, so the cheaper test comes first. */
static bool is_named_on_hugetlbfs(int descriptor) {
    struct statx status;
    struct statfs file_system;
    int flags = AT_EMPTY_PATH | AT_STATX_DONT_SYNC;
    return call_unstaged(SYS_statx, descriptor, "", flags, STATX_NLINK, &status) == 0 && status.stx_nlink > 0 &&
           status.stx_blksize >= MIN_HUGE_PAGE_BYTES && call_unstaged(SYS_fstatfs, descriptor, &file_system) == 0 &&
           file_system.f_type == HUGETLBFS_MAGIC;
}

bool is_huge_page_path(char *path) {
    char *separator = strrchr(path, '/');
    if (!separator) return false;
    *separator = 0;
    int directory = call_unstaged(SYS_openat, AT_FDCWD, path, O_PATH | O_CLOEXEC);
    *separator = '/';
    if (directory < 0) return false;
    bool is_huge = is_named_on_hugetlbfs(directory);
    call_unstaged(SYS_close, directory);
    return is_huge;
}

/* A shared mapping is the only way to change the content of a hugetlbfs file. */
void check_huge_page_mapping(int descriptor) {
    if (is_image_rank() && is_named_on_hugetlbfs(descriptor))
        refuse_process("makes a shared mapping of a hugetlbfs file with a name, which a restore cannot "
                       "roll back; unlink the file first, or use MAP_HUGETLB", "", "");
}

/* Such a write cannot wait until the other rank has copied its memory at a cut. */
bool is_foreign_memory_path(const char *path) {
    if (!path || strncmp(path, "/proc/", 6) != 0 || strcmp(strrchr(path, '/'), "/mem") != 0) return false;
    long process_id = strtol(path + 6, NULL, 10);
    if (process_id <= 0 || !is_image_rank()) return false;
    char own_path[48];
    snprintf(own_path, sizeof own_path, "/proc/self/task/%ld", process_id);
    return call_unstaged(SYS_faccessat, AT_FDCWD, own_path, F_OK) != 0;
}
