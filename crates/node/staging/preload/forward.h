/* Forwards file system calls to the agent; see src/location.rs and src/path_calls.rs. */
#ifndef RESPARE_FORWARD_H
#define RESPARE_FORWARD_H

#include "identity.h"

#include <fcntl.h>
#include <limits.h>
#include <stdbool.h>
#include <stddef.h>
#include <stdint.h>

/* The variants of PathCall in respare-output-client's protocol.rs. */
enum call_kind {
    CALL_OPEN,
    CALL_INSPECT,
    CALL_CHANGE_DIRECTORY,
    CALL_MAKE_DIRECTORY,
    CALL_REMOVE_FILE,
    CALL_REMOVE_DIRECTORY,
    CALL_MAKE_SYMBOLIC_LINK,
    CALL_RENAME,
    CALL_LINK,
    CALL_RESOLVE,
    CALL_CHANGE_ATTRIBUTES,
    CALL_CHANGE_EXTENDED_ATTRIBUTE,
    CALL_CLOSE_READER,
    CALL_RUN_STATIC,
    CALL_CHANGE_INPUT,
    CALL_MISS_LIBRARY,
    CALL_CLOSE_WRITER,
    CALL_REPORT_FAILED_WRITE,
    CALL_REFRESH_COPY,
};

/* Marks a protected input. It has no effect on reads, and children and images keep it. */
enum { INPUT_FLAG = O_DSYNC };

enum forward_result {
    FORWARD_FAILED = -1, /* errno is set. */
    FORWARD_DONE = 0,    /* The agent has performed the operation. */
    FORWARD_PROCEED = 1, /* Call the next definition, with the path that `path` now points to. */
};

/* Receives the request and the reply, and holds a replaced path. */
struct message {
    unsigned char bytes[2 * PATH_MAX + 64];
    unsigned length;
    /* Whether the descriptor that the call opens must be passed to `protect_input`. */
    bool is_input;
    /* The numbers that the agent has assigned to the file, or zeros. */
    struct file_id staged_id;
    /* The link count that a directory must show, or 0. */
    unsigned link_count;
    /* Whether a directory must show `times` (its modification time and its change time) and `directory_size`. */
    bool has_times;
    struct timespec times[2];
    uint64_t directory_size;
};

/* Connects a restored process to the agent with the abstract address `socket_name`. Its children
 * get the agent's libraries in `preload_entry`, which must stay valid. It neither allocates nor locks. */
void respare_staging_reconnect(const char *socket_name, const char *client_id, char *preload_entry);

/* The number of forwarded calls in progress. Each holds a connection or a path of the current
 * generation, so a process image is valid only while this is 0. */
extern _Atomic unsigned respare_staging_call_count;

/* While this is not 0, the thread's system calls have paths that are staged already. */
extern __thread unsigned staged_call_depth __attribute__((tls_model("initial-exec"), visibility("hidden")));

static inline void end_call(struct message *message) {
    (void)message;
    staged_call_depth--;
    respare_staging_call_count--;
}

/* Evaluates `call`, whose paths need no staging. */
#define CALL_AS_STAGED(call)                                                                       \
    ({                                                                                             \
        staged_call_depth++;                                                                       \
        __auto_type call_result = call;                                                            \
        staged_call_depth--;                                                                       \
        call_result;                                                                               \
    })

/* Declares the message of a call that is in progress until the end of the enclosing block. */
#define DECLARE_MESSAGE(name)                                                                      \
    respare_staging_call_count++;                                                                  \
    staged_call_depth++;                                                                           \
    __attribute__((cleanup(end_call))) struct message name

#pragma GCC visibility push(hidden)
enum forward_result forward_call(struct message *message, const char **path, enum call_kind kind,
                          int directory, int flags);
/* `flags` are those of `renameat2` or of `linkat`. */
enum forward_result forward_pair(enum call_kind kind, int source_directory, const char *source,
                          int target_directory, const char *target, unsigned flags);
/* Sets `*path` to the working copy if `descriptor` refers to a staged name. */
enum forward_result forward_descriptor(struct message *message, const char **path,
                                       enum call_kind kind, int descriptor);
/* Lets the agent check that `descriptor`, if it reads an input, has missed no write, and record when a
 * working copy is complete. Returns whether it is a regular file that is open for writing. */
bool report_close(int descriptor);
void check_failed_close(char *path);
/* Evaluates `call`, which closes `descriptor`, and can return the error of an earlier write. */
#define CLOSE_FILE(descriptor, call)                                                               \
    ({                                                                                             \
        bool is_writable_file = report_close(descriptor);                                          \
        char closed_path[is_writable_file ? PATH_MAX : 1];                                         \
        if (is_writable_file) read_descriptor_path(descriptor, closed_path);                       \
        int close_result = call;                                                                   \
        if (close_result != 0 && is_writable_file) check_failed_close(closed_path);                \
        close_result;                                                                              \
    })
/* Returns the `result` of a sync, which can be such an error too. */
int check_sync_result(int descriptor, int result);
/* Makes `descriptor` one of `path` with `open_flags`, at the same offset. */
bool move_descriptor(int descriptor, const char *path, int open_flags);
/* Makes `descriptor` read-only, since `path` is outside the staged directories. */
void protect_input(int descriptor, const char *path);
/* Call it if a change through `descriptor` has failed. It ends the job for a protected input. For a working
 * copy on a full or failing file system the job rolls back, since the program may ignore the error. */
void check_failed_change(int descriptor);
/* The same for a write that has stored only some of its bytes, and may have left errno unchanged. */
void check_short_write(int descriptor);
/* Call it just before a change of a file; see lease.c. */
void wait_for_lease(void);
/* The same, if `descriptor` refers to a file in an unprotected directory. */
void wait_for_write_lease(int descriptor);
bool is_unprotected(const char *path);
bool has_agent(void);
const char *get_launch_directory(void);
const char *get_output_directory(void);
const char *get_outside_flag_path(void);
const char *get_temporary_directory(void);
const char *get_socket_name(void);
unsigned get_client_id(void);
bool is_verify_run(void);
/* Every path in a staging directory contains this. */
#define STAGING_MARKER "/.respare/staging-"
/* Writes the path of `descriptor` to a buffer of PATH_MAX bytes, or "" if it has none. */
void read_descriptor_path(int descriptor, char *path);
void announce_write_log(bool is_restored);
/* The arguments are the fields of WriteReport in protocol.rs. */
void send_write_report(int descriptor, uint64_t ticket, bool is_first, uint64_t file_length, uint64_t offset,
                       uint64_t overwritten_length);
/* `fields` are those of Operation::Lock in protocol.rs. */
enum forward_result send_lock_call(struct message *message, const uint64_t *fields, size_t field_count, const char **reply);
/* Lets the agent check that no mapping of this process has missed a write. */
void check_mappings(void);
/* Ends the job. The three strings together complete "rank N ...". Returns -1 with errno set. */
int refuse_process(const char *start, const char *middle, const char *end);
#define UNSTAGED_REMEDY "pass --no-stage-relative-paths to run without the protection of files"

/* Defined in system_calls.c. `call_unstaged` and `call_for` return as `syscall` does. */
typedef long system_call_function(long number, ...);
system_call_function *get_next_syscall(void);
/* Unlike `make_unstaged_call`, it never goes through glibc on x86-64. */
long call_kernel_directly(long number, const long arguments[6]);
long make_unstaged_call(long number, const long arguments[6]);
#define CAST_ARGUMENTS(a, b, c, d, e, f, ...) (long)(a), (long)(b), (long)(c), (long)(d), (long)(e), (long)(f)
#define call_unstaged(number, ...)                                                                 \
    make_unstaged_call(number, (long[]){CAST_ARGUMENTS(__VA_ARGS__, 0, 0, 0, 0, 0, 0)})
enum caller {
    CALLER_SYSCALL, /* glibc's `syscall` */
    CALLER_LIBC,    /* A redirected entry of glibc */
    CALLER_INLINE,  /* An instruction that the filter has trapped */
};
/* Stages and logs a system call with 6 `arguments`, which it may change. */
long call_for(enum caller caller, long number, long *arguments);

/* Defined in process_links.c. The second returns whether it has written the path of a named file. */
bool may_have_process_link(const char *path);
bool expand_process_link(const char *path, bool follows_last_link, char expanded[PATH_MAX]);
/* Returns the rest of a `path` that starts with the link to this process's descriptor or working directory
 * `*directory`, or else null. */
const char *split_own_link(const char *path, int *directory);

/* Defined in listings.c. Returns whether the directory `descriptor` is a staged one. */
bool is_listing(int descriptor);

/* Defined in foreign_memory.c. The first is for a shared mapping through a writable descriptor. */
void check_huge_page_mapping(int descriptor);
bool is_huge_page_path(char *path);
bool is_foreign_memory_path(const char *path);

/* Defined in file_locks.c. Serves `fcntl`. */
int control_descriptor(int descriptor, int command, long argument);
/* Like `dup3`, but takes the locks of `descriptor` again. */
bool replace_locked_descriptor(int descriptor, int copy, int flags);

/* Defined in mappings.c. */
void record_read_only_mapping(void *address, size_t size);
void check_read_only_mappings(void);

/* Defined in libraries.c. Checks the libraries that `dlopen` has loaded since the last check. */
void check_new_libraries(void);

/* Defined in code_files.c. The flags are those of protocol.rs. */
enum { CODE_FILE_FLAG = 1 << 29, LIBRARY_FLAG = 1 << 28, INPUT_READ_FLAG = 1 << 27, INPUT_STATUS_FLAG = 1 << 26 };
/* Marks the script that an interpreter has started with. The agent ignores it. */
enum { MAIN_SCRIPT_FLAG = 1 << 25 };
void report_library(const char *path);
/* Reports `path` if this process is an interpreter, and the name is that of a script. */
void report_included_script(int directory, const char *path);
/* Reports a call that reads or inspects `*path`. Returns true if it has replaced `*path` with a copy of the first version. */
bool redirect_input(struct message *message, const char **path, enum call_kind kind, int directory, int flags);

/* Defined in programs.c. */
void prepare_shell(void);
/* Replaces the entry of glibc's `execve`. */
int enter_execve(const char *path, char *const *words, char *const *variables);
/* Serves the system call `execveat`. */
long execute_program(int directory, const char *path, char *const *words, char *const *variables, int flags);

/* Defined in wrappers.c. Serves the system call `getcwd`. */
long read_working_directory(char *result, size_t size);

/* Defined in write_order.c. Call it before the bytes from `start` up to `end` change. With `can_append`,
 * the call obeys O_APPEND. */
void report_write(int descriptor, uint64_t start, uint64_t end, bool can_append);

/* Defined in reads.c. Sets whether reads through `descriptor` first look for an edit of its original. */
void watch_reads(int descriptor, bool is_watched);

/* Defined in appends.c. The first two surround a write of `count` `parts`; the third is for any other change. */
struct iovec;
struct append {
    bool is_recorded, is_untracked;
    /* Whether a rollback has ended this generation, so that the write must be skipped. */
    bool is_fenced;
    int cancel_state;
};
struct append start_append(int descriptor, const struct iovec *parts, int count);
void finish_append(struct append append, int descriptor, bool is_complete);
void invalidate_append_log(int descriptor);

/* Defined in writes.c. */
void count_written_bytes(uint64_t byte_count);
void replace_stream_function(void *function, void *replacement);
uint64_t get_write_log_address(void);
void note_unlogged_writes(void);
void disable_write_log(void);
/* Logs the changes by a system call that the kernel does not count as written bytes. */
void log_system_call(long number, const long *arguments);
/* Returns a descriptor that writes to the process's memory whatever its protection, or -1. */
int open_own_memory(void);

#define PRELOAD_PREFIX "LD_PRELOAD="
enum { MAX_AGENT_ENTRY_COUNT = 16 };
/* The entries of the environment that a child process needs, and a null pointer. */
extern char *agent_entries[MAX_AGENT_ENTRY_COUNT + 1];
#pragma GCC visibility pop

#endif
