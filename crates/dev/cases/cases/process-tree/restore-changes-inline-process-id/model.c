#include <sys/syscall.h>

#include "unmodified.h"

static long read_process_id(void) {
    long result = SYS_getpid;
    if (getenv("CONTROL")) return getpid();
    __asm__ volatile("syscall" : "+a"(result) : : "rcx", "r11", "memory");
    return result;
}

int main(int argc, char **argv) {
    initialize_model(argc, argv, MPI_THREAD_SINGLE);
    long first_id = read_process_id();
    for (int step = 0; step < 10; step++) advance_model();
    printf("is_equal=%d\n", first_id == read_process_id());
    return MPI_Finalize();
}
