/* Once per byte of $TMPDIR/requests, rank 0 increments a counter in the file of each method, and then appends to "append".
 * It prints how often when the file "stop" exists.
 * argv[1] is a library. As a child, the program increments the counter in its stdin. */
#include "inline_call.h"
#include "unmodified.h"
#include <dlfcn.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/syscall.h>

typedef long call_function(long number, long descriptor, const void *bytes, long size, long offset);

static void increment_counter(int descriptor, call_function *call, long number) {
    int counter;
    REQUIRE(pread(descriptor, &counter, sizeof counter, 0) == sizeof counter && lseek(descriptor, 0, SEEK_SET) == 0);
    counter++;
    REQUIRE(call(number, descriptor, &counter, sizeof counter, 0) == sizeof counter);
}

static void update_file(const char *name, call_function *call, long number) {
    int descriptor = open(name, O_RDWR);
    increment_counter(descriptor, call, number);
    close(descriptor);
}

static call_function *generate_code(void) {
    /* It moves the five arguments to rax, rdi, rsi, rdx and r10, and ends with syscall; ret. */
    static const char instructions[] = "\x48\x89\xf8\x48\x89\xf7\x48\x89\xd6\x48\x89\xca\x4d\x89\xc2\x0f\x05\xc3";
    void *code = mmap(NULL, sizeof instructions, PROT_READ | PROT_WRITE | PROT_EXEC, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    return memcpy(code, instructions, sizeof instructions);
}

int main(int argc, char **argv) {
    if (argc > 2) return increment_counter(STDIN_FILENO, dlsym(dlopen(argv[1], RTLD_NOW), "call_from_library"), SYS_pwrite64), 0;
    initialize_model(argc, argv, MPI_THREAD_SINGLE);
    REQUIRE(!chdir(getenv("TMPDIR")));
    call_function *library_call = dlsym(dlopen(argv[1], RTLD_NOW), "call_from_library"), *generated_call = generate_code();
    int held = rank == 0 ? open("held", O_RDWR) : -1, append = rank == 0 ? open("append", O_WRONLY | O_APPEND) : -1;
    char command[8192];
    snprintf(command, sizeof command, "exec '%s' '%s' child <> child", argv[0], argv[1]);
    int write_count = 0;
    for (int must_stop = 0; !must_stop;) {
        struct stat requests;
        if (rank == 0 && !stat("requests", &requests) && write_count < requests.st_size) {
            increment_counter(held, make_inline_call, SYS_pwrite64);
            update_file("reopened", make_inline_call, SYS_pwrite64);
            update_file("sequential", make_inline_call, SYS_write);
            update_file("library", library_call, SYS_pwrite64);
            update_file("generated", generated_call, SYS_pwrite64);
            REQUIRE(system(command) == 0);
            REQUIRE(make_inline_call(SYS_write, append, "own\n", 4, 0) == 4);
            write_count++;
        }
        sleep_one_step();
        must_stop = !access("stop", F_OK);
        MPI_Allreduce(MPI_IN_PLACE, &must_stop, 1, MPI_INT, MPI_MAX, MPI_COMM_WORLD);
    }
    if (rank == 0) printf("%d\n", write_count);
    return MPI_Finalize();
}
