/* Would create its result with an inline system call, after 1,000 steps of 5 ms. */
#include "output_common.h"

#include <fcntl.h>
#include <sys/syscall.h>

int main(void) {
    for (long step = start_rank(); step < 1000; step++)
        CHECK(respare_checkpoint(step) >= 0 && usleep(5000) == 0);
    long result;
    __asm__ volatile("mov %2, %%eax; syscall"
                     : "=&a"(result)
                     : "D"("result"), "i"(SYS_open), "S"(O_WRONLY | O_CREAT), "d"(0644)
                     : "rcx", "r11", "memory");
    return respare_finalize();
}
