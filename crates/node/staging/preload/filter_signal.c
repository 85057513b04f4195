/* Serves the calls that the filter traps. The kernel kills a process that blocks or ignores the
 * filter's SIGSYS, so the program cannot block that signal, and its action is kept here. */
#include "filter.h"
#include "wrap.h"

#ifdef __x86_64__

#include <errno.h>
#include <signal.h>
#include <string.h>
#include <sys/syscall.h>

enum { SECCOMP_SIGNAL_CODE = 1, RESTORER_FLAG = 0x04000000 };

static struct sigaction program_action;
static long installation_status;

/* Unwinders recognize a signal frame by these instructions, if the byte before has no frame table. */
__attribute__((visibility("hidden"))) void return_from_signal(void);
__asm__(".pushsection .text; nop; return_from_signal: movq $15, %rax; syscall; .popsection");

static void install_action(void *handler, uint64_t flags) {
    struct kernel_action action = {handler, flags | RESTORER_FLAG, return_from_signal, 0};
    call_through_filter(SYS_rt_sigaction, (long[6]){SIGSYS, (long)&action, 0, sizeof action.mask});
}

static void run_program_action(siginfo_t *information, void *context) {
    struct sigaction action = program_action;
    if (action.sa_flags & SA_RESETHAND) program_action.sa_handler = SIG_DFL;
    if (action.sa_handler == SIG_IGN && information->si_code != SECCOMP_SIGNAL_CODE) return;
    if (action.sa_handler != SIG_IGN && action.sa_handler != SIG_DFL)
        return action.sa_sigaction(SIGSYS, information, context);
    install_action(SIG_DFL, 0);
    raise(SIGSYS);
}

static void handle_signal(int number, siginfo_t *information, void *context) {
    (void)number;
    if (information->si_code != SECCOMP_SIGNAL_CODE || information->si_errno != FILTER_SIGNAL_CODE)
        return run_program_action(information, context);
    serve_trapped_call(information, context);
}

/* The stack of a goroutine has no room for a signal frame, and a Go library never asks for SA_ONSTACK. */
void install_filter_handler(void) {
    if (!is_lower_half()) install_action(handle_signal, SA_SIGINFO | SA_NODEFER | SA_RESTART | SA_ONSTACK);
}

void unblock_filter_signal(void) {
    uint64_t mask = 1ull << (SIGSYS - 1);
    if (!is_lower_half())
        call_through_filter(SYS_rt_sigprocmask, (long[6]){SIG_UNBLOCK, (long)&mask, 0, sizeof mask});
}

static void check_installation(void) {
    if (installation_status != 0)
        refuse_process("cannot install the seccomp filter that guards staging: ",
                       strerror(-installation_status), "; " UNSTAGED_REMEDY);
}

/* The loader runs the resolver of an indirect function before the constructors of all libraries,
 * any of which can meet an inherited filter. */
static void (*start_filter(void))(void) {
    if (is_lower_half()) return check_installation;
    install_filter_handler();
    unblock_filter_signal();
    record_thread_pointer();
    installation_status = install_filter();
    if (installation_status == 0) trap_initial_sites();
    return check_installation;
}

static void check_filter(void) __attribute__((ifunc("start_filter")));

__attribute__((constructor)) static void finish_filter_setup(void) {
    int saved_errno = errno;
    check_filter();
    if (!is_lower_half()) redirect_libc_entries();
    if (!is_lower_half() && installation_status == 0) check_initial_sites();
    errno = saved_errno;
}

DECLARE(int, sigaction, (int number, const struct sigaction *action, struct sigaction *previous));
DECLARE(sighandler_t, signal, (int number, sighandler_t handler));

int wrap_sigaction(int number, const struct sigaction *action, struct sigaction *previous) {
    struct sigaction copy;
    if (action) copy = *action;
    if (number != SIGSYS) {
        if (action) sigdelset(&copy.sa_mask, SIGSYS);
        return NEXT(sigaction)(number, action ? &copy : NULL, previous);
    }
    if (previous) *previous = program_action;
    if (action) program_action = copy;
    return 0;
}

sighandler_t wrap_signal(int number, sighandler_t handler) {
    if (number != SIGSYS || handler == SIG_ERR) return NEXT(signal)(number, handler);
    struct sigaction previous;
    wrap_sigaction(SIGSYS, &(struct sigaction){.sa_handler = handler, .sa_flags = SA_RESTART}, &previous);
    return previous.sa_handler;
}

static const sigset_t *remove_filter_signal(int operation, const sigset_t *mask, sigset_t *copy) {
    if (!mask || operation == SIG_UNBLOCK) return mask;
    *copy = *mask;
    sigdelset(copy, SIGSYS);
    return copy;
}

DEFINE(int, sigprocmask, (int operation, const sigset_t *mask, sigset_t *previous)) {
    return NEXT(sigprocmask)(operation, remove_filter_signal(operation, mask, &(sigset_t){0}), previous);
}

/* Before glibc 2.32, only libpthread has this function. */
DEFINE(int, pthread_sigmask, (int operation, const sigset_t *mask, sigset_t *previous)) {
    __typeof__(&wrap_pthread_sigmask) next = NEXT(pthread_sigmask);
    if (!next) return wrap_sigprocmask(operation, mask, previous) == 0 ? 0 : errno;
    return next(operation, remove_filter_signal(operation, mask, &(sigset_t){0}), previous);
}

/* These functions run in signal handlers, which must not call dlsym. */
__attribute__((constructor)) static void resolve_signal_functions(void) {
    int saved_errno = errno;
    wrap_sigaction(SIGKILL, NULL, NULL);
    wrap_signal(SIGKILL, SIG_ERR);
    wrap_sigprocmask(SIG_BLOCK, NULL, NULL);
    wrap_pthread_sigmask(SIG_BLOCK, NULL, NULL);
    dlerror();
    errno = saved_errno;
}

#endif
