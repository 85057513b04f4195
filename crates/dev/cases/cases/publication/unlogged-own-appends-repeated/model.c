/* In each step until $TMPDIR has the file "stop", rank 0 appends to the file of each method in its arguments. */
#include "unmodified.h"
#include <dlfcn.h>
#include <execinfo.h>
#include <netdb.h>
#include <signal.h>
#include <sys/mman.h>
#include <sys/syscall.h>

static void append_line(const char *method, int file) {
    if (!strcmp(method, "backtrace")) {
        backtrace_symbols_fd((void *[]){append_line}, 1, file);
    } else if (!strcmp(method, "libc-handle")) {
        ssize_t (*libc_write)(int, const void *, size_t) = dlsym(dlopen("libc.so.6", RTLD_LAZY), "write");
        REQUIRE(libc_write(file, "handle\n", 7) == 7);
    } else if (!strcmp(method, "cleared-flag")) {
        REQUIRE(!fcntl(file, F_SETFL, 0) && write(file, "plain\n", 6) == 6 && !fcntl(file, F_SETFL, O_APPEND));
    } else if (!strcmp(method, "inline")) {
        long result = SYS_write;
        __asm__ volatile("syscall" : "+a"(result) : "D"(file), "S"("inline\n"), "d"(7L) : "rcx", "r11", "memory");
    } else if (!strcmp(method, "generated")) {
        /* mov $SYS_write, %eax; syscall; ret */
        static const char instructions[] = "\xb8\x01\0\0\0\x0f\x05\xc3";
        static void *code;
        if (!code) code = mmap(NULL, sizeof instructions, PROT_READ | PROT_WRITE | PROT_EXEC, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
        ssize_t (*generated_write)(int, const void *, size_t) = memcpy(code, instructions, sizeof instructions);
        REQUIRE(generated_write(file, "generated\n", 10) == 10);
    } else {
        int saved_stderr = dup(STDERR_FILENO);
        dup2(file, STDERR_FILENO);
        if (!strcmp(method, "psiginfo")) psiginfo(&(siginfo_t){.si_signo = SIGINT}, "signal");
        if (!strcmp(method, "herror")) herror("lookup");
        /* This static executable prints one error. */
        if (!strcmp(method, "ldconfig")) REQUIRE(system("/sbin/ldconfig -p -C /absent") != -1);
        dup2(saved_stderr, STDERR_FILENO);
        close(saved_stderr);
    }
}

int main(int argc, char **argv) {
    initialize_model(argc, argv, MPI_THREAD_SINGLE);
    REQUIRE(!chdir(getenv("TMPDIR")));
    int step = 0;
    for (int must_stop = 0; !must_stop; step++) {
        for (int index = 1; rank == 0 && index < argc; index++) {
            int file = open(argv[index], O_WRONLY | O_APPEND | O_CREAT, 0666);
            REQUIRE(write(file, "step\n", 5) == 5);
            append_line(argv[index], file);
            close(file);
        }
        sleep_one_step();
        must_stop = !access("stop", F_OK);
        MPI_Allreduce(MPI_IN_PLACE, &must_stop, 1, MPI_INT, MPI_MAX, MPI_COMM_WORLD);
    }
    if (rank == 0) printf("%d\n", step);
    return MPI_Finalize();
}
