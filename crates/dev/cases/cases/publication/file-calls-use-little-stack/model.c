/* Makes each file call on a thread whose stack is filled with a pattern, and prints those that use too much of it.
 * Then more threads than the preloaded library has buffers for are in `open` at once. */
#include "unmodified.h"
#include <dirent.h>
#include <pthread.h>
#include <sys/stat.h>

enum { STACK_BYTES = 256 << 10, MAX_USED_BYTES = 3 << 10, PATTERN = 0xa5, THREAD_COUNT = 100 };
static char stack[STACK_BYTES] __attribute__((aligned(4096)));

#define CHECK_CALL(condition) \
    do { \
        char *frame = __builtin_frame_address(0), *lowest = stack; \
        memset(stack, PATTERN, frame - 256 - stack); \
        REQUIRE(condition); \
        while (*lowest == (char)PATTERN) lowest++; \
        if (frame - lowest > MAX_USED_BYTES) printf("%ld bytes: %s\n", (long)(frame - lowest), #condition); \
    } while (0)

static void *make_calls(void *unused) {
    static struct stat status;
    static char text[64];
    static struct flock lock = {.l_type = F_WRLCK};
    static int file;
    static FILE *stream;
    static DIR *listing;
    CHECK_CALL((file = open("status", O_RDWR | O_CREAT | O_TRUNC, 0644)) >= 0);
    CHECK_CALL(write(file, "ready\n", 6) == 6);
    CHECK_CALL(!fcntl(file, F_SETLK, &lock));
    CHECK_CALL(!fstat(file, &status) && !fchmod(file, 0600) && !fsync(file));
    CHECK_CALL(!close(file));
    CHECK_CALL((stream = fopen("status", "a")) && fputs("more\n", stream) >= 0 && !fclose(stream));
    CHECK_CALL((file = open("status", O_RDONLY)) >= 0 && read(file, text, 5) == 5 && !close(file));
    CHECK_CALL(!stat("status", &status) && !access("status", R_OK));
    CHECK_CALL(!stat("/etc/passwd", &status));
    CHECK_CALL(!mkdir("directory", 0755) && !rename("status", "directory/status"));
    CHECK_CALL(!symlink("directory", "link") && readlink("link", text, sizeof text) > 0);
    CHECK_CALL((listing = opendir("directory")) && readdir(listing) && !closedir(listing));
    CHECK_CALL(!unlink("link") && !truncate("directory/status", 3));
    return NULL;
}

static pthread_barrier_t barrier;

static void *write_files(void *index) {
    char name[32];
    sprintf(name, "file-%ld", (long)index);
    pthread_barrier_wait(&barrier);
    for (int count = 0; count < 3; count++) {
        int file = open(name, O_WRONLY | O_CREAT | O_APPEND, 0644);
        REQUIRE(file >= 0 && write(file, name, strlen(name)) > 0 && !close(file));
    }
    return NULL;
}

int main(int argc, char **argv) {
    initialize_model(argc, argv, MPI_THREAD_FUNNELED);
    pthread_attr_t attributes;
    pthread_t threads[THREAD_COUNT];
    pthread_attr_init(&attributes);
    REQUIRE(!pthread_attr_setstack(&attributes, stack, sizeof stack));
    REQUIRE(!pthread_create(threads, &attributes, make_calls, NULL) && !pthread_join(threads[0], NULL));
    pthread_barrier_init(&barrier, NULL, THREAD_COUNT);
    for (long index = 0; index < THREAD_COUNT; index++) REQUIRE(!pthread_create(threads + index, NULL, write_files, (void *)index));
    for (int index = 0; index < THREAD_COUNT; index++) REQUIRE(!pthread_join(threads[index], NULL));
    return finalize_model();
}
