/* Serves a system call that a filter has trapped. The code that has made it may be a language runtime
 * such as Go's, with its own signal masks, small stacks and its own thread pointer. */
#include "filter.h"
#include "wrap.h"

#ifdef __x86_64__

#include <asm/prctl.h>
#include <errno.h>
#include <linux/audit.h>
#include <sys/mman.h>
#include <sys/syscall.h>

enum { STACK_SIZE = 256 << 10, MIN_SIGNAL_STACK_SIZE = 16 << 10, RESERVED_FRAME_SIZE = 512, REFUSAL_STATUS = 2 };
#define FILTER_SIGNAL_BIT (1ull << (SIGSYS - 1))

struct trap {
    long number, arguments[6], result;
    bool is_native;
    ucontext_t *context;
    /* The part of the alternate signal stack that is free while the call is served elsewhere. */
    stack_t signal_stack;
};

static long initial_thread_pointer;

void record_thread_pointer(void) { CALL_KERNEL(SYS_arch_prctl, ARCH_GET_FS, &initial_thread_pointer); }

/* glibc's thread control block starts with its own address. */
static bool has_foreign_thread_pointer(void) {
    void **pointer = NULL;
    CALL_KERNEL(SYS_arch_prctl, ARCH_GET_FS, &pointer);
    return !pointer || *pointer != pointer;
}

static void set_signal_mask(const void *mask) {
    CALL_KERNEL(SYS_rt_sigprocmask, SIG_SETMASK, mask, NULL, sizeof(uint64_t));
}

static void block_other_signals(void) { set_signal_mask(&(uint64_t){~FILTER_SIGNAL_BIT}); }

/* Serves `rt_sigprocmask`, except with SIG_UNBLOCK. The return from the handler installs `mask`. */
static long change_signal_mask(uint64_t *mask, const long arguments[6]) {
    int operation = arguments[0];
    const uint64_t *signals = (void *)arguments[1];
    if (arguments[3] != sizeof *mask || (signals && operation != SIG_BLOCK && operation != SIG_SETMASK))
        return -EINVAL;
    uint64_t previous_mask = *mask;
    if (signals) *mask = (*signals | (operation == SIG_BLOCK ? previous_mask : 0)) & ~FILTER_SIGNAL_BIT;
    if (arguments[2]) *(uint64_t *)arguments[2] = previous_mask;
    return 0;
}

/* Serves `rt_sigaction`. As in the first filter, a change for SIGSYS has no effect. */
static long change_signal_action(const long arguments[6]) {
    struct kernel_action action;
    if (arguments[1] && (int)arguments[0] == SIGSYS) return 0;
    if (arguments[1]) action = *(struct kernel_action *)arguments[1], action.mask &= ~FILTER_SIGNAL_BIT;
    return CALL_KERNEL(SYS_rt_sigaction, arguments[0], arguments[1] ? &action : NULL, arguments[2], arguments[3]);
}

/* The error number is reached only through the thread pointer, so this must stay a separate function. */
__attribute__((noinline)) static void stage_call(struct trap *trap) {
    int saved_errno = errno;
    long result = trap->is_native ? call_for(CALLER_INLINE, trap->number, trap->arguments)
                                  : refuse_process("makes a 32-bit system call, which cannot be staged", "", "");
    trap->result = result == -1 ? -errno : result;
    errno = saved_errno;
}

/* A signal must not start at the top of the alternate stack, where the frame of this one is. The return
 * from the handler restores that stack. */
static void stage_call_from_signal_stack(void *argument) {
    struct trap *trap = argument;
    CALL_KERNEL(SYS_sigaltstack, &trap->signal_stack);
    set_signal_mask(&trap->context->uc_sigmask);
    stage_call(trap);
    block_other_signals();
}

static void refuse_foreign_thread(void *argument) {
    (void)argument;
    CALL_KERNEL(SYS_arch_prctl, ARCH_SET_FS, initial_thread_pointer);
    refuse_process("runs code that makes inline system calls on threads that glibc has not created, so its files "
                   "cannot be staged; build a Go program with cgo and -ldflags=-linkmode=external, or ",
                   UNSTAGED_REMEDY, "");
    CALL_KERNEL(SYS_exit_group, REFUSAL_STATUS);
}

__attribute__((visibility("hidden"))) void call_on_stack(void *, void (*function)(void *), char *top);
__asm__(".pushsection .text; call_on_stack: .cfi_startproc\n"
        "push %rbp; .cfi_def_cfa_offset 16; .cfi_offset %rbp, -16; mov %rsp, %rbp; .cfi_def_cfa_register %rbp\n"
        "mov %rdx, %rsp; call *%rsi; leave; .cfi_def_cfa %rsp, 8; ret\n"
        ".cfi_endproc; .popsection");

long call_on_new_stack(void *argument, void (*function)(void *)) {
    block_other_signals();
    long stack = CALL_KERNEL(SYS_mmap, NULL, STACK_SIZE, PROT_READ | PROT_WRITE,
                             MAP_PRIVATE | MAP_ANONYMOUS | MAP_STACK, -1);
    if (stack < 0) return stack;
    call_on_stack(argument, function, (char *)stack + STACK_SIZE);
    return CALL_KERNEL(SYS_munmap, stack, STACK_SIZE);
}

bool call_with_large_stack(void *argument, void (*function)(void *)) {
    uint64_t mask;
    CALL_KERNEL(SYS_rt_sigprocmask, SIG_BLOCK, NULL, &mask, sizeof mask);
    long status = call_on_new_stack(argument, function);
    set_signal_mask(&mask);
    if (status < 0) errno = -status;
    return status == 0;
}

void serve_trapped_call(const siginfo_t *information, ucontext_t *context) {
    greg_t *registers = context->uc_mcontext.gregs;
    struct trap trap = {
        .number = information->si_syscall,
        .arguments = {registers[REG_RDI], registers[REG_RSI], registers[REG_RDX], registers[REG_R10],
                      registers[REG_R8], registers[REG_R9]},
        .is_native = information->si_arch == AUDIT_ARCH_X86_64,
        .context = context,
    };
    size_t free_size = (uintptr_t)&trap - (uintptr_t)context->uc_stack.ss_sp;
    if (trap.is_native && trap.number == SYS_rt_sigprocmask) {
        trap.result = change_signal_mask((uint64_t *)&context->uc_sigmask, trap.arguments);
    } else if (trap.is_native && trap.number == SYS_rt_sigaction) {
        trap.result = change_signal_action(trap.arguments);
    } else if (has_foreign_thread_pointer()) {
        trap.result = call_on_new_stack(NULL, refuse_foreign_thread);
    } else if (free_size < context->uc_stack.ss_size) {
        trap.signal_stack = (stack_t){context->uc_stack.ss_sp, free_size < MIN_SIGNAL_STACK_SIZE ? SS_DISABLE : 0,
                                      free_size - RESERVED_FRAME_SIZE};
        long status = call_on_new_stack(&trap, stage_call_from_signal_stack);
        if (status < 0) trap.result = status;
    } else {
        stage_call(&trap);
    }
    registers[REG_RAX] = trap.result;
}

#endif
