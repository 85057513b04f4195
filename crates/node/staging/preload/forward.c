/* The client of the agent's socket. It allocates nothing and takes no lock, so it also works in
 * signal handlers and after fork. Integers and lengths are postcard's base-128 varints. */
#include "filter.h"
#include "forward.h"

#include <errno.h>
#include <fcntl.h>
#include <stdbool.h>
#include <stddef.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/statfs.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <sys/un.h>
#include <unistd.h>

/* The variants of Operation and Reply. */
enum { OPERATION_PATH, OPERATION_ANNOUNCE_WRITE_LOG, OPERATION_REPORT_UNPROTECTED = 8, OPERATION_CHECK_MAPPINGS = 10,
       OPERATION_REPORT_WRITE, OPERATION_LOCK, OPERATION_MPI_PATH };
enum { REPLY_UNCHANGED, REPLY_PATH, REPLY_DONE, REPLY_ERROR, REPLY_COPIED_PATH, REPLY_READ_ONLY_PATH,
       REPLY_IDENTIFIED };

/* Shows the rank library that this library is loaded. */
const char respare_preload_marker = 1;

static struct sockaddr_un agent_address = {.sun_family = AF_UNIX};
static socklen_t agent_address_length;
static unsigned client_id;
/* The canonical paths of the launch directory and the output directory. */
static const char *launch_directory = "", *output_directory = "";
/* Canonical paths, separated by colons. */
static const char *unprotected_directories = "";
/* The canonical path of the agent's $TMPDIR. */
static const char *temporary_directory = "";
/* A file that is empty until the job has staged a path outside the two directories above. */
static const char *outside_flag_path = "";
/* The value of REPLACED_CODE_VARIABLE in protocol.rs. */
static const char *replaced_code = "";
static bool has_regions;
/* The file in which `respare verify` collects the paths of writes. */
static const char *write_log_path;

_Atomic unsigned respare_staging_call_count;
__thread unsigned staged_call_depth;
/* Set in the copy of this library that serves MPI alone, whose files in memory no image saves. */
_Atomic bool respare_staging_ignores_memory_files;

static void set_agent(const char *socket_name, const char *client) {
    size_t length = strlen(socket_name);
    if (length + 1 >= sizeof agent_address.sun_path) return;
    memcpy(agent_address.sun_path + 1, socket_name, length + 1);
    client_id = strtoul(client, NULL, 10);
    agent_address_length = offsetof(struct sockaddr_un, sun_path) + 1 + length;
}

char *agent_entries[MAX_AGENT_ENTRY_COUNT + 1];

/* Returns the slot of `agent_entries` whose entry starts with `prefix`, or else the first free one. */
static char **find_slot(const char *prefix) {
    char **slot = agent_entries;
    while (*slot && strncmp(*slot, prefix, strlen(prefix)) != 0) slot++;
    return slot;
}

/* Returns the value of the variable whose entry starts with `prefix`, and keeps that entry in
 * `agent_entries`. Without such an entry it returns the value that it has kept, or "". */
static const char *read_variable(const char *prefix) {
    size_t length = strlen(prefix);
    char **slot = find_slot(prefix);
    for (char **entry = environ; entry && *entry; entry++)
        if (strncmp(*entry, prefix, length) == 0) *slot = *entry;
    return *slot ? *slot + length : "";
}

static void connect_to_agent(const char *socket_name, const char *client);

/* Also called on demand, since the constructors of other libraries can run first. */
__attribute__((constructor)) static void read_environment(void) {
    if (agent_address_length || !getenv("RESPARE_OUTPUT_SOCKET")) return;
    launch_directory = read_variable("RESPARE_STAGED_LAUNCH_DIRECTORY=");
    output_directory = read_variable("RESPARE_STAGED_OUTPUT_DIRECTORY=");
    unprotected_directories = read_variable("RESPARE_UNPROTECTED_DIRECTORIES=");
    temporary_directory = read_variable("RESPARE_TEMPORARY_DIRECTORY=");
    outside_flag_path = read_variable("RESPARE_STAGED_OUTSIDE_FLAG=");
    replaced_code = read_variable("RESPARE_REPLACED_CODE=");
    if (*replaced_code) read_variable("LD_AUDIT=");
    has_regions = strcmp(getenv("RESPARE_SNAPSHOT") ?: "", "image") != 0;
    write_log_path = getenv("RESPARE_WRITE_LOG") ? read_variable("RESPARE_WRITE_LOG=") : NULL;
    read_variable(PRELOAD_PREFIX);
    read_variable("RESPARE_LOWER_HALF=");
    connect_to_agent(getenv("RESPARE_OUTPUT_SOCKET"), getenv("RESPARE_OUTPUT_CLIENT") ?: "");
}

enum { MAX_ENTRY_BYTES = 160 };

/* Formats `entry`, and keeps it in `agent_entries`. */
static void keep_entry(char entry[MAX_ENTRY_BYTES], const char *prefix, const char *value) {
    if (strlen(prefix) + strlen(value) >= MAX_ENTRY_BYTES) return;
    strcpy(stpcpy(entry, prefix), value);
    char **slot = agent_entries;
    while (*slot && *slot != entry) slot++;
    *slot = entry;
}

static void connect_to_agent(const char *socket_name, const char *client) {
    static char socket_entry[MAX_ENTRY_BYTES], client_entry[MAX_ENTRY_BYTES];
    keep_entry(socket_entry, "RESPARE_OUTPUT_SOCKET=", socket_name);
    keep_entry(client_entry, "RESPARE_OUTPUT_CLIENT=", client);
    set_agent(socket_name, client);
}

void respare_staging_reconnect(const char *socket_name, const char *client, char *preload_entry) {
    *find_slot(PRELOAD_PREFIX) = preload_entry;
    connect_to_agent(socket_name, client);
    install_filter_handler();
    restore_site_filters();
    announce_write_log(true);
}

const char *get_launch_directory(void) { return launch_directory; }

const char *get_output_directory(void) { return output_directory; }

const char *get_outside_flag_path(void) { return outside_flag_path; }

const char *get_temporary_directory(void) { return temporary_directory; }

const char *get_socket_name(void) { return agent_address.sun_path + 1; }

bool is_verify_run(void) { return write_log_path != NULL; }

unsigned get_client_id(void) { return client_id; }

bool has_agent(void) {
    read_environment();
    return agent_address_length != 0;
}

static void put_integer(struct message *message, uint64_t value) {
    for (; value >= 0x80; value >>= 7) message->bytes[message->length++] = value | 0x80;
    message->bytes[message->length++] = value;
}

static uint64_t take_integer(unsigned char **cursor) {
    uint64_t value = 0;
    unsigned shift = 0;
    for (; **cursor & 0x80 && shift < 63; shift += 7) value |= (uint64_t)(*(*cursor)++ & 0x7f) << shift;
    return value | (uint64_t)*(*cursor)++ << shift;
}

static bool put_text(struct message *message, const char *text) {
    size_t length = strlen(text);
    if (message->length + length + 24 > sizeof message->bytes) return false;
    put_integer(message, length);
    memcpy(message->bytes + message->length, text, length);
    message->length += length;
    return true;
}

static bool has_ancestor(const char *path, const char *directory, size_t length) {
    return length && strncmp(path, directory, length) == 0 &&
           (length == 1 || path[length] == '/' || path[length] == 0);
}

static bool is_inside(const char *path, const char *directory) {
    return has_ancestor(path, directory, strlen(directory));
}

static bool is_in_output_directory(const char *path) { return is_inside(path, output_directory); }

static bool is_temporary(const char *path) {
    return is_inside(path, "/tmp") || is_inside(path, "/var/tmp") || is_inside(path, temporary_directory);
}

bool is_unprotected(const char *path) {
    for (const char *entry = unprotected_directories; *entry; entry += *entry == ':') {
        size_t length = strcspn(entry, ":");
        if (has_ancestor(path, entry, length)) return true;
        entry += length;
    }
    return false;
}

/* The agent stages nothing in these directories; outside.rs has the same list. */
static bool is_installed(const char *path) {
    static const char *const directories[] = {
        "/bin",     "/etc",         "/lib",     "/lib32",     "/lib64",    "/sbin",
        "/usr/bin", "/usr/include", "/usr/lib", "/usr/lib64", "/usr/sbin", "/usr/share"};
    for (size_t index = 0; index < sizeof directories / sizeof *directories; index++)
        if (is_inside(path, directories[index])) return true;
    return false;
}

/* Returns whether any rank may have staged `path`, which is outside the launch directory. */
static bool may_be_staged_outside(const char *path) {
    static _Atomic bool is_flag_set;
    if (is_installed(path)) return false;
    if (is_flag_set) return true;
    /* An NFS client asks the server for the length of a file that is opened. */
    int flag = call_unstaged(SYS_openat, AT_FDCWD, outside_flag_path, O_RDONLY | O_CLOEXEC);
    if (flag < 0) return true;
    is_flag_set = call_unstaged(SYS_lseek, flag, 0L, SEEK_END) != 0;
    call_unstaged(SYS_close, flag);
    return is_flag_set;
}

/* Returns whether the agent must see a call on `path`, an absolute path in a buffer of PATH_MAX
 * bytes that this function overwrites. It follows links itself, which saves a round trip. */
static bool needs_agent(char *path, bool is_change, bool is_open, bool checks_temporary_files, bool is_code) {
    enum { MAX_LINK_COUNT = 40 };
    char resolved[PATH_MAX];
    resolved[0] = 0;
    size_t length = 0;
    unsigned link_count = 0;
    for (char *rest = path; *(rest += strspn(rest, "/"));) {
        size_t name_length = strcspn(rest, "/"), parent_length = length;
        if (length + name_length + 3 > sizeof resolved) return true;
        resolved[length++] = '/';
        memcpy(resolved + length, rest, name_length);
        resolved[length += name_length] = 0;
        rest += name_length;
        if (strcmp(resolved + parent_length, "/.") == 0) {
            resolved[length = parent_length] = 0;
        } else if (strcmp(resolved + parent_length, "/..") == 0) {
            const char *separator = memrchr(resolved, '/', parent_length);
            resolved[length = separator ? separator - resolved : 0] = 0;
        }
        if (is_inside(resolved, "/proc") || is_inside(resolved, "/sys")) return false;
        if (is_inside(resolved, launch_directory) || is_in_output_directory(resolved)) return true;
        if (strstr(resolved, STAGING_MARKER)) return true;
        if (is_inside(launch_directory, resolved)) continue;

        char *target = resolved + length + 1;
        long capacity = sizeof resolved - length - 1;
        long target_length = call_unstaged(SYS_readlinkat, AT_FDCWD, resolved, target, capacity);
        if (target_length <= 0) continue;
        if (target_length == capacity || target_length + strlen(rest) >= PATH_MAX ||
            ++link_count > MAX_LINK_COUNT)
            return true;
        memmove(path + target_length, rest, strlen(rest) + 1);
        rest = memcpy(path, target, target_length);
        resolved[length = *target == '/' ? 0 : parent_length] = 0;
    }
    if (is_code && !is_installed(resolved)) return true;
    bool is_checked = is_change || (checks_temporary_files && is_temporary(resolved));
    bool is_ignored = is_inside(resolved, "/dev/shm") || is_inside(resolved, "/run") ||
                              (is_change && is_huge_page_path(resolved))
                          ? respare_staging_ignores_memory_files
                          : is_inside(resolved, "/dev");
    if (is_ignored) return false;
    /* The agent must know which of these files the job has created; see src/imports.rs and src/originals.rs. */
    if (is_unprotected(resolved))
        return is_change && !(is_open && !write_log_path && call_unstaged(SYS_faccessat, AT_FDCWD, resolved, F_OK) == 0);
    return is_checked || (!is_inside(resolved, "/dev") && may_be_staged_outside(resolved));
}

void read_descriptor_path(int descriptor, char *path) {
    char link[32] = "/proc/self/cwd";
    if (descriptor != AT_FDCWD) snprintf(link, sizeof link, "/proc/self/fd/%d", descriptor);
    long length = call_unstaged(SYS_readlinkat, AT_FDCWD, link, path, PATH_MAX - 1);
    path[length < 0 ? 0 : length] = 0;
}

/* Appends a ProgramPath. Returns 1 if the agent must see it, 0 if not, and -1 if it does not fit. */
static int put_path(struct message *message, int directory, const char *path, bool is_change,
                    bool is_open, bool checks_temporary_files, bool is_code) {
    if (is_change && !is_open) wait_for_lease();
    char base[PATH_MAX];
    base[0] = 0;
    bool is_base_removed = false;
    if (path[0] != '/' && directory == AT_FDCWD) {
        /* The publication of its rename removes a directory. */
        int saved_errno = errno;
        if (syscall(SYS_getcwd, base, sizeof base) <= 0) {
            is_base_removed = errno == ENOENT;
            read_descriptor_path(AT_FDCWD, base);
        }
        errno = saved_errno;
    } else if (path[0] != '/') {
        read_descriptor_path(directory, base);
    }
    if (!put_text(message, base) || !put_text(message, path)) return -1;
    put_integer(message, directory >= 0);
    if (directory >= 0) put_integer(message, directory);
    /* See src/lost_mount.rs. */
    if (path[0] != '/' && base[0] != '/') return base[0] == '(';
    size_t length = strlen(base);
    /* Only the agent knows whether the job has renamed a removed directory into a staged one. */
    if (is_base_removed || length + strlen(path) + 2 > sizeof base) return 1;
    base[length] = '/';
    strcpy(base + length + 1, path);
    int saved_errno = errno;
    bool is_needed = needs_agent(base, is_change, is_open, checks_temporary_files, is_code);
    errno = saved_errno;
    return is_needed;
}

static bool start_operation(struct message *message, unsigned operation) {
    if (!has_agent()) return false;
    message->length = 0;
    put_integer(message, client_id);
    put_integer(message, operation);
    return true;
}

static bool start_request(struct message *message, enum call_kind kind) {
    if (!start_operation(message, respare_staging_ignores_memory_files ? OPERATION_MPI_PATH : OPERATION_PATH)) return false;
    put_integer(message, kind);
    return true;
}

static bool exchange_message(struct message *message) {
    int connection = socket(AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC, 0);
    if (connection < 0) return false;
    const struct sockaddr *address = (const struct sockaddr *)&agent_address;
    bool is_answered =
        TEMP_FAILURE_RETRY(connect(connection, address, agent_address_length)) == 0 &&
        TEMP_FAILURE_RETRY(send(connection, message->bytes, message->length, MSG_NOSIGNAL)) > 0 &&
        TEMP_FAILURE_RETRY(recv(connection, message->bytes, sizeof message->bytes - 1, 0)) > 0;
    syscall(SYS_close, connection);
    errno = EIO;
    return is_answered;
}

void announce_write_log(bool is_restored) {
    int saved_errno = errno;
    struct message message;
    if (!start_operation(&message, OPERATION_ANNOUNCE_WRITE_LOG)) return;
    put_integer(&message, get_write_log_address());
    put_integer(&message, is_restored);
    exchange_message(&message);
    errno = saved_errno;
}

void check_mappings(void) {
    int saved_errno = errno;
    DECLARE_MESSAGE(message);
    if (start_operation(&message, OPERATION_CHECK_MAPPINGS)) exchange_message(&message);
    errno = saved_errno;
}

void send_write_report(int descriptor, uint64_t ticket, bool is_first, uint64_t file_length, uint64_t offset,
                       uint64_t overwritten_length) {
    DECLARE_MESSAGE(message);
    char *path = (char *)message.bytes + sizeof message.bytes - PATH_MAX;
    read_descriptor_path(descriptor, path);
    if (!start_operation(&message, OPERATION_REPORT_WRITE) || !put_text(&message, path)) return;
    const uint64_t fields[] = {ticket, is_first, file_length, offset, overwritten_length};
    for (size_t index = 0; index < sizeof fields / sizeof *fields; index++) put_integer(&message, fields[index]);
    exchange_message(&message);
}

int refuse_process(const char *start, const char *middle, const char *end) {
    char cause[1024];
    snprintf(cause, sizeof cause, "%s%.512s%s", start, middle, end);
    /* The agent expects UTF-8. */
    for (char *byte = cause; *byte; byte++)
        if (*byte & 0x80) *byte = '?';
    DECLARE_MESSAGE(message);
    if (start_operation(&message, OPERATION_REPORT_UNPROTECTED) && put_text(&message, cause))
        exchange_message(&message);
    errno = EPERM;
    return -1;
}

bool move_descriptor(int descriptor, const char *path, int open_flags) {
    int copy = call_unstaged(SYS_openat, AT_FDCWD, path, O_CLOEXEC | open_flags);
    if (copy < 0) return false;
    int flags = fcntl(descriptor, F_GETFD) & FD_CLOEXEC ? O_CLOEXEC : 0;
    long offset = syscall(SYS_lseek, descriptor, 0L, SEEK_CUR);
    bool is_moved = syscall(SYS_lseek, copy, offset, SEEK_SET) >= 0 &&
                    replace_locked_descriptor(descriptor, copy, flags);
    syscall(SYS_close, copy);
    return is_moved;
}

/* If this fails, the agent still notices a change at the next cut. */
void protect_input(int descriptor, const char *path) {
    if (descriptor >= 0) move_descriptor(descriptor, path, O_RDONLY | INPUT_FLAG);
}

/* Duplicates share their status flags, and O_NONBLOCK has no effect on a regular file. */
static bool is_duplicate(int descriptor, int other) {
    long flags = call_unstaged(SYS_fcntl, descriptor, F_GETFL), other_flags = call_unstaged(SYS_fcntl, other, F_GETFL);
    call_unstaged(SYS_fcntl, descriptor, F_SETFL, flags ^ O_NONBLOCK);
    bool is_shared = call_unstaged(SYS_fcntl, other, F_GETFL) != other_flags;
    call_unstaged(SYS_fcntl, descriptor, F_SETFL, flags);
    return is_shared;
}

/* Moves the `count` descriptors at `cursor` to `path`. Duplicates keep sharing their offset and their locks. */
static bool move_readers(unsigned char *cursor, unsigned count, const char *path, struct file_id staged_id) {
    int readers[count + 1];
    for (unsigned index = 0; index < count; index++) readers[index] = take_integer(&cursor);
    for (unsigned start = 0, end; start < count; start = end) {
        end = start + 1;
        for (unsigned index = end; index < count; index++) {
            int reader = readers[index];
            if (is_duplicate(readers[start], reader)) readers[index] = readers[end], readers[end++] = reader;
        }
        if (!move_descriptor(readers[start], path, O_RDONLY)) return false;
        for (unsigned index = start; index < end; index++) {
            int flags = fcntl(readers[index], F_GETFD) & FD_CLOEXEC ? O_CLOEXEC : 0;
            if (index > start && !replace_locked_descriptor(readers[index], readers[start], flags)) return false;
            keep_identity(readers[index], true, staged_id);
        }
    }
    return true;
}

static enum forward_result call_agent(struct message *message, const char **path) {
    int saved_errno = errno;
    if (!exchange_message(message)) return FORWARD_FAILED;
    errno = saved_errno;
    unsigned char *cursor = message->bytes;
    unsigned variant = take_integer(&cursor);
    if (variant == REPLY_IDENTIFIED) {
        message->staged_id.device = take_integer(&cursor);
        message->staged_id.inode = take_integer(&cursor);
        message->link_count = take_integer(&cursor);
        message->has_times = take_integer(&cursor);
        for (int index = 0; message->has_times && index < 2; index++) {
            message->times[index].tv_sec = take_integer(&cursor);
            message->times[index].tv_nsec = take_integer(&cursor);
        }
        if (message->has_times) message->directory_size = take_integer(&cursor);
        variant = take_integer(&cursor);
    }
    message->is_input = variant == REPLY_READ_ONLY_PATH;
    if (variant == REPLY_UNCHANGED) return FORWARD_PROCEED;
    if (variant == REPLY_DONE) return FORWARD_DONE;
    int error = variant == REPLY_ERROR ? (int)take_integer(&cursor) : ENAMETOOLONG;
    unsigned reader_count = variant == REPLY_COPIED_PATH ? take_integer(&cursor) : 0;
    unsigned char *readers = cursor;
    for (unsigned index = 0; index < reader_count; index++) take_integer(&cursor);
    unsigned length = take_integer(&cursor);
    if (variant != REPLY_ERROR && length < PATH_MAX) {
        cursor[length] = 0;
        *path = (const char *)cursor;
        return move_readers(readers, reader_count, *path, message->staged_id) ? FORWARD_PROCEED : FORWARD_FAILED;
    }
    if (variant == REPLY_ERROR && length > 0 && length < PATH_MAX) {
        struct iovec line[] = {{"respare: ", 9}, {cursor, length}, {"\n", 1}};
        (void)!writev(STDERR_FILENO, line, 3);
    }
    errno = error;
    return FORWARD_FAILED;
}

enum forward_result send_lock_call(struct message *message, const uint64_t *fields, size_t field_count, const char **reply) {
    if (!start_operation(message, OPERATION_LOCK)) return FORWARD_PROCEED;
    for (size_t index = 0; index < field_count; index++) put_integer(message, fields[index]);
    return call_agent(message, reply);
}

static enum forward_result fail_for_length(void) {
    errno = ENAMETOOLONG;
    return FORWARD_FAILED;
}

/* Appends `path`, made absolute and terminated by a zero byte, to the write log if there is one. */
static void log_unstaged_write(int directory, const char *path) {
    if (!write_log_path || !path) return;
    int saved_errno = errno;
    char base[PATH_MAX], link[32] = "/proc/self/cwd";
    if (directory != AT_FDCWD) snprintf(link, sizeof link, "/proc/self/fd/%d", directory);
    long length = path[0] == '/' ? 0 : call_unstaged(SYS_readlinkat, AT_FDCWD, link, base, sizeof base);
    int log = call_unstaged(SYS_openat, AT_FDCWD, write_log_path, O_WRONLY | O_APPEND | O_CLOEXEC);
    struct iovec entry[] = {{base, length}, {"/", length > 0}, {(char *)path, strlen(path) + 1}};
    if (log >= 0 && length >= 0) (void)!writev(log, entry, 3);
    if (log >= 0) syscall(SYS_close, log);
    errno = saved_errno;
}

/* The library for process images defines it. */
__attribute__((weak)) pid_t respare_convert_process_id(pid_t id);

/* Replaces the ids in /proc/ID and /proc/ID/task/ID, which a restored rank keeps although the
 * kernel has assigned others. */
static bool redirect_process(struct message *message, const char **path) {
    if (!respare_convert_process_id || strncmp(*path, "/proc/", 6) != 0) return false;
    char *result = (char *)message->bytes, *rest = (char *)*path;
    int length = 0, is_changed = false;
    for (int level = 0; level < 2 && strncmp(rest, level ? "/task/" : "/proc/", 6) == 0; level++) {
        char *end = strchrnul(rest + 6, '/'), *digits_end;
        long id = strtol(rest + 6, &digits_end, 10);
        if (end - rest > 16) return false;
        pid_t kernel_id = digits_end == end ? respare_convert_process_id(id) : id;
        is_changed |= kernel_id != id;
        length += kernel_id != id ? sprintf(result + length, "%.6s%d", rest, kernel_id)
                                  : sprintf(result + length, "%.*s", (int)(end - rest), rest);
        rest = end;
    }
    if (!is_changed) return false;
    snprintf(result + length, sizeof message->bytes - length, "%s", rest);
    *path = (const char *)message->bytes;
    return true;
}

static enum forward_result resolve_call(struct message *message, const char **path, enum call_kind kind,
                                 int directory, int flags) {
    if (*path && kind != CALL_RESOLVE && redirect_process(message, path)) return FORWARD_PROCEED;
    if (!*path || **path == 0 || !start_request(message, kind)) return FORWARD_PROCEED;
    bool is_change = kind == CALL_REMOVE_FILE || kind == CALL_CHANGE_ATTRIBUTES ||
                     kind == CALL_RUN_STATIC || kind == CALL_CHANGE_INPUT ||
                     kind == CALL_MAKE_DIRECTORY ||
                     kind == CALL_REMOVE_DIRECTORY || kind == CALL_MAKE_SYMBOLIC_LINK ||
                     (kind == CALL_OPEN && flags & (O_ACCMODE | O_CREAT | O_TRUNC));
    bool is_code = (kind == CALL_INSPECT && flags & CODE_FILE_FLAG) ||
                   (*replaced_code && *basename(*path) && strstr(replaced_code, basename(*path)));
    /* With regions, the agent checks which step wrote a temporary file. */
    int is_candidate = put_path(message, directory, *path, is_change, kind == CALL_OPEN,
                                kind == CALL_OPEN && has_regions, is_code);
    /* Of the system's files, the agent holds only scripts. */
    if (is_candidate == 0 && is_code && is_installed(*path))
        is_candidate = (kind == CALL_INSPECT && flags & MAIN_SCRIPT_FLAG) || strstr(replaced_code, *path);
    if (is_candidate <= 0) return is_candidate ? fail_for_length() : FORWARD_PROCEED;
    if (kind == CALL_OPEN || kind == CALL_INSPECT || kind == CALL_CHANGE_ATTRIBUTES || kind == CALL_REPORT_FAILED_WRITE)
        put_integer(message, flags);
    return call_agent(message, path);
}

/* Like `resolve_call`, for a path that `may_have_process_link`. */
__attribute__((noinline)) static enum forward_result
resolve_process_link(struct message *message, const char **path, enum call_kind kind, int flags) {
    char expanded[PATH_MAX];
    const char *link = *path, *actual_path = expanded;
    int directory;
    const char *rest = split_own_link(link, &directory), *staged_path = rest;
    if (rest && *rest) {
        enum forward_result status = resolve_call(message, &staged_path, kind, directory, flags);
        if (staged_path != rest) *path = staged_path;
        return status;
    }
    redirect_process(message, &link);
    bool changes_target = kind == CALL_OPEN ? flags & (O_ACCMODE | O_TRUNC) && !(flags & O_NOFOLLOW)
                                            : kind == CALL_CHANGE_ATTRIBUTES && !(flags & AT_SYMLINK_NOFOLLOW);
    if (expand_process_link(link, changes_target, expanded)) {
        enum forward_result status = resolve_call(message, &actual_path, kind, AT_FDCWD, flags);
        if (actual_path != expanded) *path = actual_path;
        if (actual_path != expanded || status != FORWARD_PROCEED) return status;
    }
    return resolve_call(message, path, kind, AT_FDCWD, flags);
}

enum forward_result forward_call(struct message *message, const char **path, enum call_kind kind,
                          int directory, int flags) {
    if (kind == CALL_INSPECT ? !(flags & CODE_FILE_FLAG) : kind == CALL_OPEN && !(flags & (O_ACCMODE | O_CREAT))) {
        report_included_script(directory, *path);
        if (!respare_staging_ignores_memory_files && redirect_input(message, path, kind, directory, flags))
            return FORWARD_PROCEED;
    }
    if (kind == CALL_OPEN && flags & O_TRUNC) wait_for_lease();
    message->is_input = message->has_times = false;
    message->link_count = 0;
    message->staged_id = (struct file_id){0};
    /* glibc makes some of these calls where they trap, also on threads that it has made itself. */
    if (kind == CALL_CHANGE_ATTRIBUTES) unblock_filter_signal();
    enum forward_result status = *path && may_have_process_link(*path)
                                     ? resolve_process_link(message, path, kind, flags)
                                     : resolve_call(message, path, kind, directory, flags);
    bool is_write = kind == CALL_OPEN && (flags & O_ACCMODE) != O_RDONLY;
    if (status == FORWARD_PROCEED && is_write && is_foreign_memory_path(*path))
        return refuse_process("opens ", *path, " for writing, which can race with that process's snapshot; "
                              "use process_vm_writev");
    if (status == FORWARD_PROCEED && is_write && !message->is_input) log_unstaged_write(directory, *path);
    return status;
}

enum forward_result forward_descriptor(struct message *message, const char **path,
                                       enum call_kind kind, int descriptor) {
    char own_path[PATH_MAX];
    int saved_errno = errno;
    read_descriptor_path(descriptor, own_path);
    unblock_filter_signal();
    const char *staged_path = own_path;
    enum forward_result status = FORWARD_PROCEED;
    /* STAGED_DESCRIPTOR_FLAG in protocol.rs. */
    int flags = is_staged_descriptor(descriptor) << 30;
    struct stat file;
    bool is_named = *own_path == '/' && syscall(SYS_fstat, descriptor, &file) == 0 && file.st_nlink > 0;
    /* The agent knows the new name of a renamed directory. */
    if (is_named && S_ISDIR(file.st_mode)) strcpy(own_path, ".");
    if (is_named || descriptor == AT_FDCWD) status = resolve_call(message, &staged_path, kind, descriptor, flags);
    /* A removed file has no name to stage. */
    if (status == FORWARD_FAILED && errno != ENOENT) return status;
    if (staged_path != own_path) *path = staged_path;
    errno = saved_errno;
    return FORWARD_PROCEED;
}

/* Its buffers stay off the stack of a caller that closes something else. */
__attribute__((noinline)) static void report_file_close(int descriptor, bool is_writable) {
    char own_path[PATH_MAX];
    read_descriptor_path(descriptor, own_path);
    const char *path = own_path;
    /* The writers of working copies, and the readers of other files. A publisher moves the files
     * that it removes to temporary paths in the staging directory. */
    bool is_staged = strstr(path, STAGING_MARKER) != NULL;
    if (is_writable ? !is_staged : is_staged && !strstr(path, "/temporary-")) return;
    DECLARE_MESSAGE(message);
    resolve_call(&message, &path, is_writable ? CALL_CLOSE_WRITER : CALL_CLOSE_READER, AT_FDCWD, 0);
}

bool report_close(int descriptor) {
    drop_identity(descriptor);
    int saved_errno = errno;
    struct stat status;
    int flags = has_agent() ? syscall(SYS_fcntl, descriptor, F_GETFL) : O_PATH;
    bool is_file = !(flags & O_PATH) && syscall(SYS_fstat, descriptor, &status) == 0 && S_ISREG(status.st_mode);
    bool is_writable = (flags & O_ACCMODE) != O_RDONLY;
    if (is_file) report_file_close(descriptor, is_writable);
    errno = saved_errno;
    return is_file && is_writable;
}

/* The errors of `OutputError::is_outage`. */
static bool is_outage_error(int error) {
    return error == ENOSPC || error == EDQUOT || error == EIO || error == ESTALE || error == ETIMEDOUT ||
           error == ENOTCONN || error == ESHUTDOWN || error == EHOSTDOWN;
}

/* Returns whether `descriptor` is stale or closed, while the launch directory in its `path` works. Another host
 * has then removed the file, which gives ESTALE in a plain run too. */
static bool is_only_file_stale(int descriptor, char *path) {
    struct statfs space;
    char *end = strstr(path, STAGING_MARKER) + 1, replaced = *end;
    *end = 0;
    bool result = syscall(SYS_fstatfs, descriptor, &space) != 0 && call_unstaged(SYS_statfs, path, &space) == 0;
    *end = replaced;
    return result;
}

static void report_failed_path(int descriptor, char *own_path, enum call_kind kind, int error) {
    const char *path = own_path;
    if (kind == CALL_REPORT_FAILED_WRITE &&
        (!strstr(path, STAGING_MARKER) || (error == ESTALE && is_only_file_stale(descriptor, own_path))))
        return;
    DECLARE_MESSAGE(message);
    resolve_call(&message, &path, kind, AT_FDCWD, error);
}

/* Its buffers stay off the stack of a caller whose write has failed for another reason. */
__attribute__((noinline)) static void report_failed_change(int descriptor, enum call_kind kind, int error) {
    char path[PATH_MAX];
    read_descriptor_path(descriptor, path);
    report_failed_path(descriptor, path, kind, error);
}

void check_failed_close(char *path) {
    int error = errno;
    if (is_outage_error(error)) report_failed_path(-1, path, CALL_REPORT_FAILED_WRITE, error);
    errno = error;
}

void check_failed_change(int descriptor) {
    int saved_errno = errno;
    if (is_outage_error(errno))
        report_failed_change(descriptor, CALL_REPORT_FAILED_WRITE, errno);
    else if (errno != EAGAIN && errno != EINTR &&
             (syscall(SYS_fcntl, descriptor, F_GETFL) & (O_ACCMODE | O_SYNC)) == INPUT_FLAG)
        report_failed_change(descriptor, CALL_CHANGE_INPUT, 0);
    errno = saved_errno;
}

int check_sync_result(int descriptor, int result) {
    if (result != 0 && is_outage_error(errno)) check_failed_change(descriptor);
    return result;
}

void check_short_write(int descriptor) {
    int saved_errno = errno;
    struct statfs space;
    if (syscall(SYS_fstatfs, descriptor, &space) == 0 && space.f_blocks > 0 && space.f_bavail == 0)
        report_failed_change(descriptor, CALL_REPORT_FAILED_WRITE, ENOSPC);
    errno = saved_errno;
}

/* `put_path` for one end of a rename or a link. */
static int put_pair_path(struct message *message, int directory, const char *path) {
    int own_directory;
    const char *rest = split_own_link(path, &own_directory);
    if (rest && *rest) return put_path(message, own_directory, rest, true, false, false, false);
    char expanded[may_have_process_link(path) ? PATH_MAX : 1];
    if (sizeof expanded == PATH_MAX && expand_process_link(path, false, expanded)) path = expanded;
    return put_path(message, directory, path, true, false, false, false);
}

/* A link is a copy, so a `descriptor` from O_TMPFILE must continue with that. */
static enum forward_result follow_first_link(struct message *message, int descriptor, int directory, const char *path) {
    struct stat file;
    int flags = syscall(SYS_fcntl, descriptor, F_GETFL) & (O_ACCMODE | O_APPEND | O_SYNC);
    if (syscall(SYS_fstat, descriptor, &file) != 0 || file.st_nlink > 0 || !(file.st_mode & S_IWUSR)) return FORWARD_DONE;
    if (forward_call(message, &path, CALL_OPEN, directory, flags) == FORWARD_FAILED ||
        !move_descriptor(descriptor, path, flags))
        return FORWARD_FAILED;
    keep_identity(descriptor, true, message->staged_id);
    return FORWARD_DONE;
}

enum forward_result forward_pair(enum call_kind kind, int source_directory, const char *source,
                          int target_directory, const char *target, unsigned flags) {
    DECLARE_MESSAGE(message);
    char own_link[32];
    if (kind == CALL_LINK && flags & AT_EMPTY_PATH && source && !*source) {
        snprintf(own_link, sizeof own_link, "/proc/self/fd/%d", source_directory);
        source = own_link;
    }
    if (!source || !target || !*source || !*target || !start_request(&message, kind))
        return FORWARD_PROCEED;
    int source_status = put_pair_path(&message, source_directory, source);
    int target_status = put_pair_path(&message, target_directory, target);
    if (source_status < 0 || target_status < 0) return fail_for_length();
    if (!source_status && !target_status) return FORWARD_PROCEED;
    if (kind == CALL_RENAME) {
        put_integer(&message, flags);
        put_integer(&message, read_unstaged_inode(source_directory, source));
    } else {
        put_integer(&message, (flags & AT_SYMLINK_FOLLOW) != 0);
    }
    int descriptor;
    const char *rest = kind == CALL_LINK ? split_own_link(source, &descriptor) : NULL;
    enum forward_result status = call_agent(&message, &source);
    if (status == FORWARD_DONE && rest && !*rest) status = follow_first_link(&message, descriptor, target_directory, target);
    if (status != FORWARD_FAILED) log_unstaged_write(target_directory, target);
    return status;
}
