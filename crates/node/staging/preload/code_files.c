/* Reports the executables, libraries and scripts that a process runs, and its inputs; see src/code_files.rs
 * and src/initialization/outside_inputs.rs. */
#include "programs.h"

#include <errno.h>
#include <stdlib.h>
#include <sys/auxv.h>

static bool is_interpreter, uses_images;

static void report_file(int directory, text path, int flags) {
    int saved_errno = errno;
    DECLARE_MESSAGE(message);
    forward_call(&message, &path, CALL_INSPECT, directory, CODE_FILE_FLAG | flags);
    errno = saved_errno;
}

void report_library(text path) { report_file(AT_FDCWD, path, LIBRARY_FLAG); }

/* Returns whether the first `length` bytes of `word` are in `words`, which ends with a null pointer. */
static bool is_listed(text word, size_t length, const text *words) {
    while (*words && !(strlen(*words) == length && starts_with(word, *words))) words++;
    return *words;
}

/* An installation of Python has thousands of modules, and an image holds those that it needs. */
static bool is_python_module(text path) { return strstr(path, "/lib/python") || strstr(path, "/lib64/python"); }

void report_included_script(int directory, text path) {
    static const text extensions[] = {".sh", ".bash", ".csh", ".ksh", ".zsh", ".env", ".py", NULL};
    text extension = is_interpreter && path ? strrchr(path, '.') : NULL;
    if (extension && is_listed(extension, strlen(extension), extensions) && !(uses_images && is_python_module(path)))
        report_file(directory, path, 0);
}

bool redirect_input(struct message *message, text *path, enum call_kind kind, int directory, int flags) {
    static _Atomic int stopped_flags;
    bool is_open = kind == CALL_OPEN;
    int report_flag = is_open && !(flags & O_PATH) ? INPUT_READ_FLAG : INPUT_STATUS_FLAG;
    if (stopped_flags & report_flag || !*path || may_have_process_link(*path) || starts_with(*path, "/proc/") ||
        (is_open && flags & O_TRUNC))
        return false;
    int link_flag = flags & (is_open ? O_NOFOLLOW : AT_SYMLINK_NOFOLLOW) ? AT_SYMLINK_NOFOLLOW : 0;
    int saved_errno = errno;
    text copy_path = *path;
    enum forward_result status =
        forward_call(message, &copy_path, CALL_INSPECT, directory, CODE_FILE_FLAG | report_flag | link_flag);
    errno = saved_errno;
    if (status == FORWARD_DONE) stopped_flags |= report_flag;
    if (status != FORWARD_PROCEED || copy_path == *path) return false;
    *path = copy_path;
    return true;
}

/* glibc passes the arguments of `main` to constructors. */
__attribute__((constructor)) static void report_program(int argument_count, char **arguments) {
    static const text interpreters[] = {"sh",   "bash", "dash", "ksh",   "zsh",    "csh",
                                        "tcsh", "perl", "ruby", "julia", "python", NULL};
    if (argument_count < 1 || !has_agent()) return;
    report_file(AT_FDCWD, (text)getauxval(AT_EXECFN), 0);
    uses_images = strcmp(getenv("RESPARE_SNAPSHOT") ?: "", "image") == 0;
    text name = basename(arguments[0]);
    is_interpreter = is_listed(name, strcspn(name, "0123456789"), interpreters);
    int index = 1;
    while (index < argument_count && arguments[index][0] == '-') index++;
    if (is_interpreter && index < argument_count) report_file(AT_FDCWD, arguments[index], MAIN_SCRIPT_FLAG);
}
