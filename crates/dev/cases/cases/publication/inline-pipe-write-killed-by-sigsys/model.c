#include "unmodified.h"
#include <signal.h>
#include <sys/syscall.h>

static int pipe_ends[2], is_control;

static void write_wakeup_byte(int number) {
    long result = SYS_write;
    (void)number;
    if (is_control) REQUIRE(write(pipe_ends[1], "x", 1) == 1);
    else __asm__ volatile("syscall" : "+a"(result) : "D"(pipe_ends[1]), "S"("x"), "d"(1L) : "rcx", "r11", "memory");
}

static void handle_timer(union sigval argument) { write_wakeup_byte(argument.sival_int); }

int main(int argc, char **argv) {
    initialize_model(argc, argv, MPI_THREAD_FUNNELED);
    is_control = getenv("CONTROL") && *getenv("CONTROL");
    REQUIRE(!pipe(pipe_ends));
    if (is_variant("timer")) {
        timer_t timer;
        struct sigevent event = {.sigev_notify = SIGEV_THREAD, .sigev_notify_function = handle_timer};
        REQUIRE(!timer_create(CLOCK_MONOTONIC, &event, &timer));
        REQUIRE(!timer_settime(timer, 0, &(struct itimerspec){.it_value.tv_nsec = 1000}, NULL));
    } else {
        sigset_t mask;
        sigemptyset(&mask);
        sigaddset(&mask, SIGUSR1);
        pthread_sigmask(SIG_BLOCK, &mask, NULL);
        signal(SIGUSR1, write_wakeup_byte);
        raise(SIGUSR1);
        sigfillset(&mask);
        sigdelset(&mask, SIGUSR1);
        sigsuspend(&mask);
    }
    char byte;
    REQUIRE(read(pipe_ends[0], &byte, 1) == 1);
    return finalize_model();
}
