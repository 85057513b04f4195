/* Replaces `ftw`, `nftw` and `fts_open`, whose calls inside glibc would see only the inputs. */
#include "wrap.h"

#include <dirent.h>
#include <errno.h>
#include <fcntl.h>
#include <ftw.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <unistd.h>

typedef int visitor(text path, const struct stat *status, int kind, struct FTW *position);

struct walk {
    visitor *visit;
    int flags;
    /* `ftw` reports a dangling link as FTW_NS. */
    int dangling_kind;
    char path[PATH_MAX];
};

/* The directories that are being walked, innermost first. */
struct ancestor {
    const struct stat *status;
    const struct ancestor *parent;
};

static int walk_entry(struct walk *walk, struct FTW position, const struct ancestor *parent);

static int walk_children(struct walk *walk, struct dirent **children, int count, int level,
                         const struct ancestor *parent) {
    size_t length = strlen(walk->path), base = length + (walk->path[length - 1] != '/');
    int result = 0;
    for (int index = 0; index < count && result == 0; index++) {
        text name = children[index]->d_name;
        if (strcmp(name, ".") == 0 || strcmp(name, "..") == 0) continue;
        if (base + strlen(name) >= sizeof walk->path) return errno = ENAMETOOLONG, -1;
        walk->path[base - 1] = '/';
        strcpy(walk->path + base, name);
        result = walk_entry(walk, (struct FTW){.base = base, .level = level + 1}, parent);
    }
    walk->path[length] = 0;
    return walk->flags & FTW_ACTIONRETVAL && result == FTW_SKIP_SIBLINGS ? 0 : result;
}

static int walk_entry(struct walk *walk, struct FTW position, const struct ancestor *parent) {
    text path = walk->path;
    struct stat status;
    int kind = FTW_F;
    if ((walk->flags & FTW_PHYS ? stat_link : stat_target)(path, &status) != 0) {
        kind = stat_link(path, &status) == 0 ? walk->dangling_kind : FTW_NS;
        if (kind == FTW_NS && !parent) return -1;
    } else if (S_ISLNK(status.st_mode)) {
        kind = FTW_SL;
    } else if (S_ISDIR(status.st_mode)) {
        kind = FTW_D;
    }
    struct dirent **children = NULL;
    int count = 0, result = 0;
    if (kind == FTW_D) {
        for (const struct ancestor *other = parent; other; other = other->parent)
            if (other->status->st_dev == status.st_dev && other->status->st_ino == status.st_ino)
                return 0;
        count = scandir(path, &children, NULL, alphasort);
        if (count < 0) kind = FTW_DNR;
    }
    bool is_deferred = kind == FTW_D && walk->flags & FTW_DEPTH;
    if (!is_deferred) result = walk->visit(path, &status, kind, &position);
    if (kind == FTW_D && result == 0)
        result = walk_children(walk, children, count, position.level,
                               &(struct ancestor){&status, parent});
    if (is_deferred && result == 0) result = walk->visit(path, &status, FTW_DP, &position);
    while (count > 0) free(children[--count]);
    free(children);
    return walk->flags & FTW_ACTIONRETVAL && result == FTW_SKIP_SUBTREE ? 0 : result;
}

static bool is_staged(text path) {
    DECLARE_MESSAGE(message);
    text staged_path = path;
    return forward_call(&message, &staged_path, INSPECT) != FORWARD_PROCEED || staged_path != path;
}

static int refuse_walk(text function) {
    text parts[] = {"respare: ", function, " cannot walk the launch or output directory\n"};
    for (size_t index = 0; index < sizeof parts / sizeof *parts; index++)
        (void)!write(STDERR_FILENO, parts[index], strlen(parts[index]));
    return errno = ENOTSUP, -1;
}

/* The layers of a staged tree can be on several devices, so FTW_MOUNT has no effect. */
static int walk_tree(text root, visitor *visit, int flags, int dangling_kind) {
    if (flags & FTW_CHDIR) return refuse_walk("nftw with FTW_CHDIR");
    struct walk walk = {.visit = visit, .flags = flags, .dangling_kind = dangling_kind};
    size_t length = strlen(root);
    if (length >= sizeof walk.path) return errno = ENAMETOOLONG, -1;
    while (length > 1 && root[length - 1] == '/') length--;
    memcpy(walk.path, root, length);
    int result = walk_entry(&walk, (struct FTW){.base = basename(walk.path) - walk.path}, NULL);
    return flags & FTW_ACTIONRETVAL && result == FTW_SKIP_SIBLINGS ? 0 : result;
}

/* A visitor of `ftw` ignores its last argument. The large-file twins have the same layouts. */
#define WRAP_WALKS(suffix)                                                                         \
    DEFINE(int, nftw##suffix, (text root, visitor *visit, int limit, int flags)) {                 \
        return is_staged(root) ? walk_tree(root, visit, flags, FTW_SLN)                            \
                               : NEXT(nftw##suffix)(root, visit, limit, flags);                    \
    }                                                                                              \
    DEFINE(int, ftw##suffix, (text root, visitor *visit, int limit)) {                             \
        return is_staged(root) ? walk_tree(root, visit, 0, FTW_NS)                                 \
                               : NEXT(ftw##suffix)(root, visit, limit);                            \
    }                                                                                              \
    DEFINE(void *, fts##suffix##_open, (char *const *roots, int flags, void *compare)) {           \
        for (char *const *root = roots; *root; root++)                                             \
            if (is_staged(*root)) return refuse_walk("fts_open"), NULL;                            \
        return NEXT(fts##suffix##_open)(roots, flags, compare);                                    \
    }

WRAP_WALKS()
WRAP_WALKS(64)
