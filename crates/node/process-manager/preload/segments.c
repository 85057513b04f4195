/* Writes a marker file before a rank creates a shared memory segment, and removes the marker with
 * the segment. A kill at any point therefore leaves no segment that src/cleanup.rs cannot find.
 *
 * The agent renames the marker directory before it reads it. A rank that is still running then
 * belongs to a generation that has ended, and kills itself instead of creating a segment. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <limits.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/random.h>
#include <sys/shm.h>
#include <sys/stat.h>
#include <unistd.h>

/* These names are shared with src/cleanup.rs. */
#define DIRECTORY_VARIABLE "RESPARE_SEGMENT_MARKER_DIRECTORY"
#define SEGMENT_DIRECTORY "/dev/shm/"
#define FILE_SUFFIX ".shared-memory-marker"
#define SYSTEM_V_SUFFIX ".system-v-marker"

/* The definition of `name` that this library hides. */
#define NEXT(name)                                                                                 \
    ({                                                                                             \
        static void *_Atomic next;                                                                 \
        if (!next) next = dlsym(RTLD_NEXT, #name);                                                 \
        (__typeof__(&name))next;                                                                   \
    })

enum marker_operation { CREATE_MARKER, REMOVE_MARKER };

/* Returns whether `path`, of PATH_MAX bytes, now holds the path of a marker. */
static int format_marker_path(char *path, const char *name, const char *suffix) {
    const char *directory = getenv(DIRECTORY_VARIABLE);
    return directory && snprintf(path, PATH_MAX, "%s/%s%s", directory, name, suffix) < PATH_MAX;
}

/* Preserves errno. */
static int has_generation_ended(void) {
    const char *directory = getenv(DIRECTORY_VARIABLE);
    int saved_errno = errno;
    int has_ended = directory && access(directory, F_OK) != 0 && errno == ENOENT;
    errno = saved_errno;
    return has_ended;
}

/* Preserves errno. A failure does not fail the rank's own call. */
static void update_marker(enum marker_operation operation, const char *name, const char *suffix) {
    char path[PATH_MAX];
    int saved_errno = errno;
    if (format_marker_path(path, name, suffix)) {
        if (operation == REMOVE_MARKER) NEXT(unlink)(path);
        else if (mknod(path, S_IFREG | 0600, 0) != 0 && has_generation_ended()) raise(SIGKILL);
    }
    errno = saved_errno;
}

/* Call it after creating `path`, whose marker the agent may have read before the file existed. */
static void remove_late_file(const char *path) {
    if (has_generation_ended()) {
        NEXT(unlink)(path);
        raise(SIGKILL);
    }
}

/* The name includes the creator's pid, because another process can choose the same key. */
static void update_system_v_marker(enum marker_operation operation, key_t key, pid_t creator) {
    char name[32];
    snprintf(name, sizeof name, "%d_%d", key, creator);
    update_marker(operation, name, SYSTEM_V_SUFFIX);
}

/* Returns the file name in `path` if the file is directly in SEGMENT_DIRECTORY, or else NULL. */
static char *find_segment_name(const char *path) {
    size_t length = strlen(SEGMENT_DIRECTORY);
    int is_segment = strncmp(path, SEGMENT_DIRECTORY, length) == 0 && !strchr(path + length, '/');
    return is_segment ? (char *)path + length : NULL;
}

/* UCX, libfabric and MPICH 5 create their segments here. One that exists is not this rank's. */
int shm_open(const char *name, int flags, mode_t mode) {
    const char *file_name = name + strspn(name, "/");
    char path[PATH_MAX];
    snprintf(path, sizeof path, SEGMENT_DIRECTORY "%s", file_name);
    if (!(flags & O_CREAT) || !find_segment_name(path)) return NEXT(shm_open)(name, flags, mode);
    /* All Open MPI jobs of a host probe the same names, so an existing segment can be removed at
     * any moment. No call that can create it may precede the marker. */
    if (flags & O_EXCL) {
        if (access(path, F_OK) == 0) return errno = EEXIST, -1;
    } else {
        int descriptor = NEXT(shm_open)(name, flags & ~O_CREAT, mode);
        if (descriptor >= 0 || errno != ENOENT) return descriptor;
    }
    update_marker(CREATE_MARKER, file_name, FILE_SUFFIX);
    int descriptor = NEXT(shm_open)(name, flags, mode);
    if (descriptor >= 0) remove_late_file(path);
    return descriptor;
}

int shm_unlink(const char *name) {
    int result = NEXT(shm_unlink)(name);
    if (result == 0) update_marker(REMOVE_MARKER, name + strspn(name, "/"), FILE_SUFFIX);
    return result;
}

/* MPICH creates its segments here. The random name is that of the marker, which is created first. */
int mkstemp(char *pattern) {
    char *name = find_segment_name(pattern), path[PATH_MAX];
    if (!name || !format_marker_path(path, name, FILE_SUFFIX)) return NEXT(mkstemp)(pattern);
    int marker = mkstemps(path, strlen(FILE_SUFFIX));
    if (marker < 0 && has_generation_ended()) raise(SIGKILL);
    if (marker < 0) return NEXT(mkstemp)(pattern);
    close(marker);
    size_t length = strlen(name), letter_count = strlen("XXXXXX");
    memcpy(name, strrchr(path, '/') + 1, length);
    int descriptor = open(pattern, O_RDWR | O_CREAT | O_EXCL, 0600);
    if (descriptor >= 0) {
        remove_late_file(pattern);
        return descriptor;
    }
    update_marker(REMOVE_MARKER, name, FILE_SUFFIX);
    memset(name + length - letter_count, 'X', letter_count);
    return errno == EEXIST ? mkstemp(pattern) : -1;
}

int mkstemp64(char *pattern) { return mkstemp(pattern); }

int unlink(const char *path) {
    int result = NEXT(unlink)(path);
    const char *name = result == 0 ? find_segment_name(path) : NULL;
    if (name) update_marker(REMOVE_MARKER, name, FILE_SUFFIX);
    return result;
}

/* Creates the segment `key`. Fails with EEXIST if it exists. */
static int create_system_v_segment(key_t key, size_t size, int flags) {
    update_system_v_marker(CREATE_MARKER, key, getpid());
    int identifier = NEXT(shmget)(key, size, flags | IPC_CREAT | IPC_EXCL);
    if (identifier < 0) {
        update_system_v_marker(REMOVE_MARKER, key, getpid());
    } else if (has_generation_ended()) {
        NEXT(shmctl)(identifier, IPC_RMID, NULL);
        raise(SIGKILL);
    }
    return identifier;
}

/* The identifier of a private segment is unknown before its creation, so it gets a random key. */
int shmget(key_t key, size_t size, int flags) {
    key_t new_key = key;
    int is_new = key == IPC_PRIVATE
                     ? getrandom(&new_key, sizeof new_key, 0) > 0
                     : flags & IPC_CREAT && NEXT(shmget)(key, 0, 0) < 0 && errno == ENOENT;
    if (!is_new) return NEXT(shmget)(key, size, flags);
    int identifier = create_system_v_segment(new_key, size, flags);
    return identifier < 0 && errno == EEXIST ? shmget(key, size, flags) : identifier;
}

int shmctl(int identifier, int command, struct shmid_ds *buffer) {
    struct shmid_ds status;
    int is_removal = command == IPC_RMID && NEXT(shmctl)(identifier, IPC_STAT, &status) == 0;
    int result = NEXT(shmctl)(identifier, command, buffer);
    if (is_removal && result == 0)
        update_system_v_marker(REMOVE_MARKER, status.shm_perm.__key, status.shm_cpid);
    return result;
}
