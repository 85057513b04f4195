/* Changes a file with inline system calls, in the way that the macro VARIANT names. */
#define _GNU_SOURCE
#include <fcntl.h>
#include <sys/mman.h>
#include <sys/syscall.h>

__attribute__((always_inline)) static inline long call_kernel(long number, long first, long second,
                                                              long third, long fourth, long fifth) {
    register long r10 __asm__("r10") = fourth, r8 __asm__("r8") = fifth, r9 __asm__("r9") = 0;
    __asm__ volatile("syscall"
                     : "+a"(number)
                     : "D"(first), "S"(second), "d"(third), "r"(r10), "r"(r8), "r"(r9)
                     : "rcx", "r11", "memory");
    return number;
}

enum { map, punch, unknown, branch, PUNCH_MODE = FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE };

void change_file(int file, off_t offset) {
    static volatile long unknown_number = SYS_fallocate;
    if (VARIANT == map) {
        char *bytes = (char *)call_kernel(SYS_mmap, 0, offset + 1, PROT_WRITE, MAP_SHARED, file);
        bytes[offset] = 7;
        call_kernel(SYS_munmap, (long)bytes, offset + 1, 0, 0, 0);
    } else {
        long number = VARIANT == unknown ? unknown_number : SYS_fallocate;
        call_kernel(VARIANT == branch && file < 0 ? SYS_getpid : number, file, PUNCH_MODE, offset, 9, 0);
    }
}
