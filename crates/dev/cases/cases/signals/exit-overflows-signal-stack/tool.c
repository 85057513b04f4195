/* Calls _exit or _Exit in a signal handler whose stack has argv[2] bytes and a guard page. */
#include <signal.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <unistd.h>

static void handle_signal(int number) {
    if (number == SIGUSR1) _exit(0);
    _Exit(0);
}

int main(int argc, char **argv) {
    enum { GUARD_BYTES = 1 << 16 };
    size_t size = atoi(argv[2]);
    int number = strcmp(argv[1], "_exit") ? SIGUSR2 : SIGUSR1;
    char *memory = mmap(NULL, GUARD_BYTES + size, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    stack_t stack = {.ss_sp = memory + GUARD_BYTES, .ss_size = size};
    struct sigaction action = {.sa_handler = handle_signal, .sa_flags = SA_ONSTACK};
    if (mprotect(stack.ss_sp, size, PROT_READ | PROT_WRITE) || sigaltstack(&stack, NULL) || sigaction(number, &action, NULL)) return 2;
    raise(number);
    return 2;
}
