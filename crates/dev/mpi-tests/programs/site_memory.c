/* Mappings that a site's configuration brings into a program, and shared anonymous memory. */
#include "common.h"
#include <fcntl.h>
#include <malloc.h>
#include <netdb.h>
#include <poll.h>
#include <pwd.h>
#include <sys/mman.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/un.h>
#include <sys/wait.h>

enum { PAGE_BYTES = 4096, HUGE_PAGE_BYTES = 2 << 20, WRITABLE = PROT_READ | PROT_WRITE };

static void synchronize_ranks(void) {
    delay_rank();
    MPI_Barrier(MPI_COMM_WORLD);
}

static int count_mappings(const char *text) {
    char line[4096];
    int count = 0;
    FILE *maps = fopen("/proc/self/maps", "r");
    /* The mappings of respare's own half start at 8 TiB. */
    while (fgets(line, sizeof line, maps)) count += strstr(line, text) && strtoul(line, NULL, 16) >> 43 != 1;
    fclose(maps);
    return count;
}

static void run_nscd(void) {
    FOR_EACH_STEP {
        const char *user = getpwuid(step % 2)->pw_name;
        record_bytes(user, strlen(user));
        CHECK(gethostbyname("localhost"));
        CHECK(count_mappings("/nscd/") == 2);
        synchronize_ranks();
    }
}

/* Acts as the client library of sssd does. It keeps a cache file open and mapped while the barrier
 * in its header is valid, and a connection until the daemon closes it. */
static void run_sssd(void) {
    struct sockaddr_un address = {AF_UNIX, "/var/lib/sss/pipes/nss"};
    struct pollfd connection = {.fd = -1};
    volatile uint32_t *cache = NULL;
    int file = -1;
    FOR_EACH_STEP {
        if (cache && cache[0] >> 24 != 0xf0) {
            CHECK(!munmap((void *)cache, PAGE_BYTES) && !close(file));
            cache = NULL;
        }
        if (!cache) {
            file = open("/var/lib/sss/mc/passwd", O_RDONLY | O_CLOEXEC);
            CHECK((cache = mmap(NULL, PAGE_BYTES, PROT_READ, MAP_SHARED, file, 0)) != MAP_FAILED);
        }
        if (connection.fd < 0 || poll(&connection, 1, 0) == 1) {
            CHECK(connection.fd < 0 || (connection.revents == POLLHUP && !close(connection.fd)));
            connection.fd = socket(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0);
            CHECK(!connect(connection.fd, &address, sizeof address));
        }
        /* The daemon answers with a number that it has stored in the cache. */
        uint32_t answer;
        CHECK(write(connection.fd, "?", 1) == 1 && read(connection.fd, &answer, sizeof answer) == sizeof answer);
        CHECK(cache[1] >= answer);
        /* Some cuts save the stale state that a restore has left. */
        for (int count = 0; count < 4 && step + 1 < STEP_COUNT; count++, step++) synchronize_ranks();
    }
}

/* A child writes one page of a gigabyte, and the rank writes others, some of which it then drops from its page table. */
static void run_sparse_shared_memory(void) {
    size_t length = 1 << 30, stride = length / STEP_COUNT / PAGE_BYTES * PAGE_BYTES;
    char *bytes = mmap(NULL, length, WRITABLE, MAP_SHARED | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
    CHECK(bytes != MAP_FAILED);
    pid_t child = fork();
    if (!child) bytes[length - 1] = 7, _exit(0);
    CHECK(waitpid(child, NULL, 0) == child);
    FOR_EACH_STEP {
        bytes[step * stride] = step + 1;
        if (step % 2) CHECK(!madvise(bytes + step * stride, PAGE_BYTES, MADV_DONTNEED));
        synchronize_ranks();
    }
    for (int index = 0; index < STEP_COUNT; index++) CHECK(bytes[index * stride] == index + 1);
    CHECK(bytes[length - 1] == 7);
}

static void run_aliased_memory(void) {
    char *bytes = mmap(NULL, PAGE_BYTES, WRITABLE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
    CHECK(mremap(bytes, 0, PAGE_BYTES, MREMAP_MAYMOVE) != MAP_FAILED);
    FOR_EACH_STEP synchronize_ranks();
}

/* Grows a heap as libhugetlbfs does, by private mappings of an unlinked file in $HUGE_PAGE_DIRECTORY. */
static void run_huge_pages(void) {
    enum { STEPS_PER_PAGE = STEP_COUNT / 4 };
    char path[4096], *heap[4];
    snprintf(path, sizeof path, "%s/heap.XXXXXX", getenv("HUGE_PAGE_DIRECTORY"));
    int file = mkstemp(path), flags = MAP_ANONYMOUS | MAP_HUGETLB;
    CHECK(file >= 0 && !unlink(path));
    char *private = mmap(NULL, 4 * HUGE_PAGE_BYTES, WRITABLE, MAP_PRIVATE | flags, -1, 0);
    char *shared = mmap(NULL, HUGE_PAGE_BYTES, WRITABLE, MAP_SHARED | flags, -1, 0);
    CHECK(private != MAP_FAILED && shared != MAP_FAILED);
    FOR_EACH_STEP {
        int index = step / STEPS_PER_PAGE;
        if (step % STEPS_PER_PAGE == 0) {
            heap[index] = mmap(NULL, HUGE_PAGE_BYTES, WRITABLE, MAP_PRIVATE, file, index * HUGE_PAGE_BYTES);
            CHECK(heap[index] != MAP_FAILED);
        }
        heap[index][step] = private[index * HUGE_PAGE_BYTES + step] = shared[step] = step + 1;
        synchronize_ranks();
    }
    for (int offset = 0; offset < STEP_COUNT; offset++) {
        int index = offset / STEPS_PER_PAGE, expected = offset + 1;
        CHECK(heap[index][offset] == expected && private[index * HUGE_PAGE_BYTES + offset] == expected);
        CHECK(shared[offset] == expected);
    }
    CHECK(count_mappings("anon_hugepage") >= 2);
}

/* Keeps a counter in a hugetlbfs file that is closed at every cut. */
static void run_closed_huge_page_file(void) {
    char path[4096];
    snprintf(path, sizeof path, "%s/counter.%d", getenv("HUGE_PAGE_DIRECTORY"), rank);
    FOR_EACH_STEP {
        int file = open(path, O_RDWR | O_CREAT, 0600);
        /* Without reserved pages the call fails, but it is refused before. */
        int *counter = mmap(NULL, HUGE_PAGE_BYTES, WRITABLE, MAP_SHARED, file, 0);
        if (counter != MAP_FAILED) ++*counter, munmap(counter, HUGE_PAGE_BYTES);
        CHECK(!close(file));
        synchronize_ranks();
    }
}

/* Each step creates names that must not exist, and removes them later. The file never lasts until a cut. */
static void run_huge_page_names(void) {
    char directory[4096], path[4096];
    snprintf(directory, sizeof directory, "%s/directory.%d", getenv("HUGE_PAGE_DIRECTORY"), rank);
    FOR_EACH_STEP {
        snprintf(path, sizeof path, "%s/file.%d", getenv("HUGE_PAGE_DIRECTORY"), rank);
        CHECK(!close(open(path, O_RDWR | O_CREAT | O_EXCL, 0600)));
        delay_rank();
        CHECK(!unlink(path));
        CHECK(step % 2 ? !rmdir(directory) : !mkdir(directory, 0700));
        MPI_Barrier(MPI_COMM_WORLD);
    }
}

static void run_lasting_huge_page_file(void) {
    char path[4096];
    snprintf(path, sizeof path, "%s/lasting.%d", getenv("HUGE_PAGE_DIRECTORY"), rank);
    CHECK(!close(open(path, O_RDWR | O_CREAT, 0600)));
    FOR_EACH_STEP synchronize_ranks();
}

static void run_removed_huge_page_file(void) {
    char path[4096];
    snprintf(path, sizeof path, "%s/existing", getenv("HUGE_PAGE_DIRECTORY"));
    unlink(path);
    FOR_EACH_STEP synchronize_ranks();
}

/* Opens its own memory for writing, which is allowed, and then that of another rank. */
static void run_foreign_memory(void) {
    int own_id = getpid(), other_id;
    char path[64];
    snprintf(path, sizeof path, "/proc/%d/mem", own_id);
    CHECK(!close(open(path, O_RDWR)));
    MPI_Sendrecv(&own_id, 1, MPI_INT, right, 0, &other_id, 1, MPI_INT, left, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    snprintf(path, sizeof path, "/proc/%d/task/%d/mem", other_id, other_id);
    close(open(path, O_RDWR));
    FOR_EACH_STEP synchronize_ranks();
}

/* The hooks that MPI installs in its libc must leave the program's heap alone. */
static void run_moving_heap(void) {
    enum { BLOCK_BYTES = 4 << 20 };
    mallopt(M_MMAP_THRESHOLD, 4 * BLOCK_BYTES);
    FOR_EACH_STEP {
        int *values = malloc(BLOCK_BYTES);
        fill_values(values, BLOCK_BYTES / sizeof *values);
        delay_rank();
        MPI_Sendrecv_replace(values, LARGE_COUNT, MPI_INT, right, 0, left, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
        CHECK(sbrk(0) == (void *)syscall(SYS_brk, 0L));
        RECORD(values[step]);
        free(values);
    }
}

MAIN(VARIANT(moving_heap), VARIANT(nscd), VARIANT(sssd), VARIANT(sparse_shared_memory), VARIANT(aliased_memory), VARIANT(huge_pages),
     VARIANT(closed_huge_page_file), VARIANT(huge_page_names), VARIANT(lasting_huge_page_file),
     VARIANT(removed_huge_page_file), VARIANT(foreign_memory))
