/* Every 5 steps a child from an inline clone3 sets one byte in its own 64 KiB block. The rank writes the step to block 0. */
#define STEP_COUNT 80
#include <linux/sched.h>
#include <signal.h>
#include <sys/syscall.h>

#include "unmodified.h"

static long clone_inline(struct clone_args *arguments) {
    long result = SYS_clone3;
    __asm__ volatile("syscall" : "+a"(result) : "D"(arguments), "S"(sizeof *arguments) : "rcx", "r11", "memory");
    return result;
}

int main(int argc, char **argv) {
    initialize_model(argc, argv, MPI_THREAD_SINGLE);
    signal(SIGCHLD, SIG_IGN);
    int descriptor = rank == 0 ? open("field.bin", O_RDWR | O_CREAT, 0666) : -1;
    REQUIRE(rank != 0 || !ftruncate(descriptor, 32 << 16));
    for (int step = 1; step <= STEP_COUNT; step++) {
        advance_model();
        if (rank != 0) continue;
        if (step % 5 == 0) {
            int exit_pipe[2];
            char byte;
            REQUIRE(!pipe(exit_pipe));
            long child = clone_inline(&(struct clone_args){.exit_signal = SIGCHLD});
            if (child == 0) {
                long result = SYS_pwrite64;
                register long offset __asm__("r10") = step / 5 << 16;
                __asm__ volatile("syscall" : "+a"(result) : "D"(descriptor), "S"("x"), "d"(1), "r"(offset) : "rcx", "r11");
                __asm__ volatile("syscall" : : "a"(SYS_exit_group), "D"(0));
            }
            REQUIRE(child > 0 && !close(exit_pipe[1]) && read(exit_pipe[0], &byte, 1) == 0 && !close(exit_pipe[0]));
        }
        REQUIRE(pwrite(descriptor, &step, sizeof step, 0) == sizeof step);
    }
    return finalize_model();
}
