/* Reads its output with inline system calls. With -DLIBRARY, this is the library that makes them. */
#ifdef LIBRARY
#include <fcntl.h>
#include <sys/syscall.h>

long open_inline(const char *path) {
    long result = SYS_open;
    __asm__ volatile("syscall" : "+a"(result) : "D"(path), "S"(O_RDONLY) : "rcx", "r11", "memory");
    return result;
}
#else
#include "common.h"

#include <dlfcn.h>
#include <signal.h>
#include <sys/syscall.h>

typedef long open_function(const char *path);

static open_function *load_library(void) {
    char path[4096] = "";
    CHECK(readlink("/proc/self/exe", path, sizeof path - sizeof ".so") > 0);
    void *library = dlopen(strcat(path, ".so"), RTLD_NOW);
    CHECK(library);
    return dlsym(library, "open_inline");
}

/* A restored process has not called `dlopen`. */
static void run_loaded_library(void) {
    open_function *open_inline = load_library();
    char name[32];
    sprintf(name, "result-%d", rank);
    FOR_EACH_STEP {
        FILE *stream = fopen(name, "w");
        CHECK(stream && fwrite(&step, sizeof step, 1, stream) == 1 && fclose(stream) == 0);
        int file = open_inline(name), value = -1;
        CHECK(read(file, &value, sizeof value) == sizeof value && value == step && close(file) == 0);
        delay_rank();
        MPI_Barrier(MPI_COMM_WORLD);
    }
}

static void run_blocked_signal(void) {
    open_function *open_inline = load_library();
    syscall(SYS_rt_sigprocmask, SIG_BLOCK, &(long){1L << (SIGSYS - 1)}, NULL, sizeof(long));
    open_inline("absent");
}

MAIN(VARIANT(loaded_library), VARIANT(blocked_signal))
#endif
