/* In step 10, an `open` of the FIFO argv[2] blocks and never returns. Variants: "cancel" cancels its thread; "jump" leaves
 * it from a signal handler; "none" opens nothing. After the jump, the thread stages a file. */
#include "unmodified.h"
#include <pthread.h>
#include <setjmp.h>
#include <signal.h>
#include <stdatomic.h>
#include <sys/syscall.h>

static sigjmp_buf target;
static atomic_int opener_id;

static void jump_back(int signal_number) { siglongjmp(target, 1); }

static void *open_fifo(void *path) {
    if (!sigsetjmp(target, 1)) {
        opener_id = syscall(SYS_gettid);
        open(path, O_RDONLY);
        abort();
    }
    char name[] = "scratch-XXXXXX";
    int file = mkstemp(name);
    REQUIRE(file >= 0 && !close(file) && !rename(name, "after-jump"));
    return NULL;
}

static int is_in_open(void) {
    char path[64], text[16] = "";
    sprintf(path, "/proc/self/task/%d/syscall", opener_id);
    int file = open(path, O_RDONLY);
    if (file >= 0) REQUIRE(read(file, text, sizeof text - 1) >= 0 && !close(file));
    return atoi(text) == SYS_openat || atoi(text) == SYS_open;
}

int main(int argc, char **argv) {
    initialize_model(argc, argv, MPI_THREAD_FUNNELED);
    signal(SIGUSR1, jump_back);
    for (int step = 0; step < 60; step++) {
        advance_model();
        if (step != 10 || rank != 0 || is_variant("none")) continue;
        pthread_t thread;
        REQUIRE(!pthread_create(&thread, NULL, open_fifo, argv[2]));
        for (int count = 0; count < 5; count = is_in_open() ? count + 1 : 0) sleep_one_step();
        REQUIRE(!(is_variant("cancel") ? pthread_cancel(thread) : pthread_kill(thread, SIGUSR1)));
        REQUIRE(!pthread_join(thread, NULL));
    }
    return finalize_model();
}
