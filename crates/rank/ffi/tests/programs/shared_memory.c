/* Leaves every shared memory segment that MPI or the program creates, as a kill between creation and
 * removal would. Appends `PATH INODE` or the System V identifier of each to $SEGMENT_LOG. The first
 * process to create one is killed at that point, which is inside MPI_Init. $TARGET says
 * whether that kill hits the `rank`, or its whole `node`. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <mpi.h>
#include <signal.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/shm.h>
#include <sys/stat.h>
#include <unistd.h>

#include "check.h"

static int abandon_segment(const char *description) {
    const char *path = getenv("SEGMENT_LOG");
    int first_log = open(path, O_WRONLY | O_APPEND | O_CREAT | O_EXCL, 0600);
    int log = first_log >= 0 ? first_log : open(path, O_WRONLY | O_APPEND);
    dprintf(log, "%s\n", description);
    if (first_log >= 0) kill(strcmp(getenv("TARGET"), "node") == 0 ? 0 : getpid(), SIGKILL);
    return close(log);
}

/* Open MPI's names are not unique, so only the inode distinguishes the files of concurrent jobs. */
static int abandon_file(const char *directory, const char *name) {
    char description[512];
    struct stat status;
    int length = sprintf(description, "%s%s", directory, name);
    if (stat(description, &status) != 0) return -1;
    sprintf(description + length, " %lu", status.st_ino);
    return abandon_segment(description);
}

int shm_unlink(const char *name) { return abandon_file("/dev/shm/", name); }

int unlink(const char *path) {
    if (strncmp(path, "/dev/shm/mpich_", 15) == 0) return abandon_file("", path);
    return unlinkat(AT_FDCWD, path, 0);
}

int shmctl(int identifier, int command, struct shmid_ds *status) {
    __typeof__(&shmctl) next_function = dlsym(RTLD_NEXT, __func__);
    if (command != IPC_RMID) return next_function(identifier, command, status);
    char name[16];
    snprintf(name, sizeof name, "%d", identifier);
    return abandon_segment(name);
}

int main(int argc, char **argv) {
    MPI_Comm node;
    MPI_Win window;
    void *memory;
    MPI_Init(&argc, &argv);
    MPI_Comm_split_type(MPI_COMM_WORLD, MPI_COMM_TYPE_SHARED, 0, MPI_INFO_NULL, &node);
    MPI_Win_allocate_shared(4096, 1, MPI_INFO_NULL, node, &memory, &window);

    char name[64];
    snprintf(name, sizeof name, "/respare-test-%d", getpid());
    CHECK(shm_open(name, O_RDWR | O_CREAT, 0600) >= 0 && shm_unlink(name) == 0);
    int identifier = shmget(IPC_PRIVATE, 4096, 0600);
    CHECK(identifier >= 0 && shmctl(identifier, IPC_RMID, NULL) == 0);
    CHECK(shm_open(getenv("FOREIGN_SEGMENT"), O_RDWR | O_CREAT, 0600) >= 0);

    uint64_t step = 0;
    CHECK(respare_init() == 0 && respare_restore(&step) >= 0);
    for (; step < 100; step++) {
        CHECK(respare_checkpoint(step) == 0);
        MPI_Barrier(MPI_COMM_WORLD);
    }
    MPI_Win_free(&window);
    MPI_Finalize();
    return respare_finalize();
}
