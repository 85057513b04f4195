/* Prints the results of the rarely used file calls of the variant argv[1]. */
#include "unmodified.h"
#include <dlfcn.h>
#include <ftw.h>
#include <linux/fs.h>
#include <pthread.h>
#include <sys/file.h>
#include <sys/ioctl.h>
#include <sys/resource.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <sys/xattr.h>

static int visit_count;

static void print_result(long result) { printf("%s ", result < 0 ? strerrorname_np(errno) : "ok"); }
static int count_visit(const char *path, const struct stat *status, int kind, struct FTW *position) { return visit_count++, 0; }

/* Tries to lock `input` from outside the job. */
static void print_outside_lock(void) {
    fflush(stdout);
    REQUIRE(!close(creat(getenv("REQUEST_FILE"), 0644)));
    while (!access(getenv("REQUEST_FILE"), F_OK)) sleep_one_step();
}

static void *open_fifo(void *path) { return close(open(path, O_RDONLY)), NULL; }

int main(int argc, char **argv) {
    initialize_model(argc, argv, MPI_THREAD_FUNNELED);
    if (is_variant("invalid-flags")) {
        print_result(unlinkat(AT_FDCWD, "input", AT_SYMLINK_NOFOLLOW));
        print_result(syscall(SYS_unlinkat, AT_FDCWD, "tree/leaf", AT_REMOVEDIR | 1));
        print_result(linkat(AT_FDCWD, "input", AT_FDCWD, "link", AT_SYMLINK_NOFOLLOW));
        print_result(access("input", F_OK) | access("tree/leaf", F_OK));
    } else if (is_variant("linked-directory")) {
        REQUIRE(!symlink("leaf", "tree/link") && !symlink("..", "tree/parent"));
        for (int flags = 0; flags <= FTW_PHYS; flags += FTW_PHYS) {
            visit_count = 0;
            print_result(nftw("tree", count_visit, 8, flags));
            printf("%d ", visit_count);
        }
    } else if (is_variant("raw-flock")) {
        print_result(syscall(SYS_flock, open("input", O_RDWR), LOCK_EX));
        print_outside_lock();
    } else if (is_variant("raw-fcntl")) {
        print_result(syscall(SYS_fcntl, open("input", O_RDWR), F_SETLK, &(struct flock){.l_type = F_WRLCK}));
        print_outside_lock();
    } else if (is_variant("directory-attributes")) {
        char value[64] = "";
        int descriptor = open("tree", O_RDONLY | O_DIRECTORY);
        print_result(fgetxattr(descriptor, "user.project", value, sizeof value));
        printf("%s %d ", value, flistxattr(descriptor, NULL, 0) == listxattr("tree", NULL, 0));
        int flags = 0;
        print_result(ioctl(descriptor, FS_IOC_GETFLAGS, &flags));
        printf("%x ", flags);
    } else if (is_variant("descriptor-limit")) {
        struct stat status;
        int descriptors[256], descriptor_count = 0;
        REQUIRE(!setrlimit(RLIMIT_NOFILE, &(struct rlimit){256, 256}));
        while ((descriptors[descriptor_count] = open("/dev/null", O_RDONLY)) >= 0) descriptor_count++;
        print_result(stat("input", &status));
        print_result(mkdir("new", 0755));
        print_result(rename("input", "new/input"));
        print_result(access("new/input", F_OK));
        print_result(open("new/input", O_RDONLY));
        while (descriptor_count > 0) close(descriptors[--descriptor_count]);
    } else if (is_variant("fork-during-call")) {
        /* An image of a process is possible only while this count is 0. */
        volatile unsigned *call_count = dlsym(RTLD_DEFAULT, "respare_staging_call_count");
        pthread_t thread;
        int status;
        REQUIRE(!pthread_create(&thread, NULL, open_fifo, getenv("FIFO_FILE")));
        while (call_count && *call_count == 0) usleep(1000);
        if (fork() == 0) _exit(call_count && *call_count != 0);
        REQUIRE(wait(&status) > 0 && !close(open(getenv("FIFO_FILE"), O_WRONLY)) && !pthread_join(thread, NULL));
        printf("%d ", status);
    }
    puts("end");
    return MPI_Finalize();
}
