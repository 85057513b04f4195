/* A preloaded library that gives the ranks of each even generation the clocks of a host with a longer uptime. */
#define _GNU_SOURCE
#include <fcntl.h>
#include <linux/sched.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>

/* libc's functions would tell the image runtime of the new namespace. */
static long call_kernel(long number, long first, long second, long third) {
    __asm__ volatile("syscall" : "+a"(number) : "D"(first), "S"(second), "d"(third) : "rcx", "r11", "memory");
    if (number < 0) abort();
    return number;
}

/* With `-z initfirst` it runs before an image replaces the process, and before libc has set `environ`. */
__attribute__((constructor)) static void enter_time_namespace(int count, char **arguments, char **variables) {
    static const char prefix[] = "RESPARE_GENERATION=", offsets[] = "monotonic 100000 0\nboottime 100000 0\n";
    (void)count, (void)arguments;
    while (*variables && strncmp(*variables, prefix, strlen(prefix)) != 0) variables++;
    if (!*variables || (*variables)[strlen(*variables) - 1] % 2 != 0) return;
    call_kernel(SYS_unshare, CLONE_NEWTIME, 0, 0);
    long file = call_kernel(SYS_open, (long)"/proc/self/timens_offsets", O_WRONLY, 0);
    call_kernel(SYS_write, file, (long)offsets, strlen(offsets));
    long namespace = call_kernel(SYS_open, (long)"/proc/self/ns/time_for_children", O_RDONLY, 0);
    call_kernel(SYS_setns, namespace, CLONE_NEWTIME, 0);
    call_kernel(SYS_close, file, 0, 0);
    call_kernel(SYS_close, namespace, 0, 0);
}
