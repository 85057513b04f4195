/* After the last step, each thread waits for a SIGEV_THREAD_ID timer of its own: the main thread, one that
   is older than the restores, and a new one. argv[1] is "libc" or "syscall". */
#include "unmodified.h"
#include <pthread.h>
#include <semaphore.h>
#include <signal.h>
#include <sys/syscall.h>

static sigset_t signals;

static void *wait_for_timer(void *start_semaphore) {
    struct sigevent event = {.sigev_notify = SIGEV_THREAD_ID, .sigev_signo = SIGRTMIN};
    event._sigev_un._tid = event.sigev_value.sival_int = gettid();
    while (start_semaphore && sem_wait(start_semaphore)) {}
    struct itimerspec schedule = {.it_value.tv_nsec = 1000};
    timer_t timer;
    int timer_id;
    if (is_variant("syscall")) {
        REQUIRE(!syscall(SYS_timer_create, CLOCK_MONOTONIC, &event, &timer_id));
        REQUIRE(!syscall(SYS_timer_settime, timer_id, 0, &schedule, NULL));
    } else {
        REQUIRE(!timer_create(CLOCK_MONOTONIC, &event, &timer));
        REQUIRE(!timer_settime(timer, 0, &schedule, NULL));
    }
    siginfo_t information;
    REQUIRE(sigwaitinfo(&signals, &information) == SIGRTMIN);
    REQUIRE(information.si_value.sival_int == gettid() && event._sigev_un._tid == gettid());
    REQUIRE(!(is_variant("syscall") ? syscall(SYS_timer_delete, timer_id) : timer_delete(timer)));
    return NULL;
}

int main(int argc, char **argv) {
    sigemptyset(&signals);
    sigaddset(&signals, SIGRTMIN);
    pthread_sigmask(SIG_BLOCK, &signals, NULL);
    initialize_model(argc, argv, MPI_THREAD_FUNNELED);
    pthread_t threads[2];
    sem_t start_semaphore;
    sem_init(&start_semaphore, 0, 0);
    REQUIRE(!pthread_create(&threads[0], NULL, wait_for_timer, &start_semaphore));
    for (int step = 0; step < STEP_COUNT; step++) advance_model();
    sem_post(&start_semaphore);
    REQUIRE(!pthread_create(&threads[1], NULL, wait_for_timer, NULL));
    wait_for_timer(NULL);
    for (int index = 0; index < 2; index++) pthread_join(threads[index], NULL);
    return finalize_model();
}
