/* Ends the job if the filter has killed a child process, since its parent may ignore the status.
 * That happens to a process that has not loaded this library, or that has blocked SIGSYS. */
#include "wrap.h"

#include <errno.h>
#include <signal.h>
#include <sys/wait.h>

static void check_signal(int number) {
    int saved_errno = errno;
    if (number == SIGSYS)
        refuse_process("has a child process that was killed by SIGSYS: it used a file with a direct system call while "
                       "it blocked SIGSYS, or it is static or has not loaded respare's library; leave SIGSYS "
                       "unblocked and link it dynamically, or ", UNSTAGED_REMEDY, "");
    errno = saved_errno;
}

static int check_status(int status) {
    if (status != -1 && WIFSIGNALED(status)) check_signal(WTERMSIG(status));
    return status;
}

#define WRAP_WAIT(name, parameters, arguments)                                                     \
    DEFINE(pid_t, name, parameters) {                                                              \
        int own_status;                                                                            \
        if (!status) status = &own_status;                                                         \
        pid_t child = NEXT(name) arguments;                                                        \
        if (child > 0) check_status(*status);                                                      \
        return child;                                                                              \
    }

WRAP_WAIT(wait, (int *status), (status))
WRAP_WAIT(waitpid, (pid_t id, int *status, int options), (id, status, options))
WRAP_WAIT(wait3, (int *status, int options, void *usage), (status, options, usage))
WRAP_WAIT(wait4, (pid_t id, int *status, int options, void *usage), (id, status, options, usage))

DEFINE(int, waitid, (int type, id_t id, siginfo_t *information, int options)) {
    int result = NEXT(waitid)(type, id, information, options);
    if (result == 0 && information && information->si_pid &&
        (information->si_code == CLD_KILLED || information->si_code == CLD_DUMPED))
        check_signal(information->si_status);
    return result;
}

DEFINE(int, pclose, (void *stream)) { return check_status(NEXT(pclose)(stream)); }

DEFINE(int, system, (text command)) {
    prepare_shell();
    return check_status(NEXT(system)(command));
}

DEFINE(void *, popen, (text command, text mode)) {
    prepare_shell();
    return NEXT(popen)(command, mode);
}
