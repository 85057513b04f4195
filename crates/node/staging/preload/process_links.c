/* Follows the links of /proc that lead to a process's files, such as /proc/self/cwd and /dev/fd/3.
 * The agent cannot, and the kernel would follow them past staging. */
#include "forward.h"

#include <errno.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>

bool may_have_process_link(const char *path) {
    if (strncmp(path, "/proc/", 6) == 0)
        return strstr(path, "/fd/") || strstr(path, "/cwd/") || strstr(path, "/root/");
    return strncmp(path, "/dev/fd/", 8) == 0 || strcmp(path, "/dev/stdin") == 0;
}

bool expand_process_link(const char *path, bool follows_last_link, char expanded[PATH_MAX]) {
    if (strcmp(path, "/dev/stdin") == 0) path = "/dev/fd/0";
    int saved_errno = errno;
    char prefix[64];
    long length = -1;
    const char *rest = path;
    /* The links before the one to a file are relative, or lead to /proc. */
    while (*rest && (length <= 0 || *expanded != '/' || strncmp(expanded, "/proc/", 6) == 0)) {
        rest = strchrnul(rest + 1, '/');
        length = -1;
        if (rest - path >= (long)sizeof prefix || (!*rest && !follows_last_link)) break;
        *(char *)mempcpy(prefix, path, rest - path) = 0;
        length = call_unstaged(SYS_readlinkat, AT_FDCWD, prefix, expanded, PATH_MAX - 1);
        expanded[length < 0 ? 0 : length] = 0;
    }
    errno = saved_errno;
    /* The link to a working copy already leads to the right file, and a removed file has no name. */
    if (length <= 0 || *expanded != '/' || length + strlen(rest) >= PATH_MAX ||
        (!*rest && strstr(expanded, "/.respare/staging-")) || strstr(expanded, " (deleted)"))
        return false;
    strcpy(expanded + length, rest);
    return !may_have_process_link(expanded);
}

const char *split_own_link(const char *path, int *directory) {
    const char *rest = strncmp(path, "/proc/self/fd/", 14) == 0 ? path + 14
                       : strncmp(path, "/dev/fd/", 8) == 0      ? path + 8
                                                                : NULL;
    if (rest) {
        size_t digit_count = strspn(rest, "0123456789");
        if (digit_count == 0 || digit_count > 9) return NULL;
        *directory = atoi(rest);
        rest += digit_count;
    } else if (strncmp(path, "/proc/self/cwd", 14) == 0) {
        *directory = AT_FDCWD;
        rest = path + 14;
    }
    return rest && (!*rest || *rest == '/') ? rest + strspn(rest, "/") : NULL;
}
