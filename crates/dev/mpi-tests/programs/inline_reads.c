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
#include <sys/mman.h>
#include <sys/syscall.h>

typedef long open_function(const char *path);

static open_function *load_library(void) {
    char path[4096] = "";
    CHECK(readlink("/proc/self/exe", path, sizeof path - sizeof ".so") > 0);
    void *library = dlopen(strcat(path, ".so"), RTLD_NOW);
    CHECK(library);
    return dlsym(library, "open_inline");
}

static void check_reads(open_function *open_inline) {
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

/* A restored process has not called `dlopen`. */
static void run_loaded_library(void) { check_reads(load_library()); }

static void run_generated_code(void) {
    void *code = mmap(NULL, 1, PROT_READ | PROT_WRITE | PROT_EXEC, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    CHECK(code != MAP_FAILED);
    /* mov $SYS_open, %eax; xor %esi, %esi; syscall; ret */
    check_reads(memcpy(code, "\xb8\x02\0\0\0\x31\xf6\x0f\x05\xc3", 10));
}

static void run_blocked_signal(void) {
    open_function *open_inline = load_library();
    syscall(SYS_rt_sigprocmask, SIG_BLOCK, &(long){1L << (SIGSYS - 1)}, NULL, sizeof(long));
    open_inline("absent");
}

MAIN(VARIANT(loaded_library), VARIANT(generated_code), VARIANT(blocked_signal))
#endif
