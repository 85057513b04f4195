/* Locks the directory `queue`, and lists it after each of 100 new files. With an argument, their names increase. */
#include <dirent.h>
#include <sys/file.h>

#include "unmodified.h"

int main(int argc, char **argv) {
    initialize_model(argc, argv, MPI_THREAD_SINGLE);
    DIR *directory = opendir("queue");
    REQUIRE(directory && !flock(dirfd(directory), LOCK_EX) && fputs("locked\n", stderr) >= 0);
    for (int step = 0; step < 10; step++) advance_model();
    for (int index = 0; index < 100; index++) {
        char name[32];
        snprintf(name, sizeof name, "queue/%d", argc > 1 ? 500 + index : 500 - index);
        REQUIRE(!close(creat(name, 0666)));
        rewinddir(directory);
        int entry_count = 0;
        while (readdir(directory)) entry_count++;
        REQUIRE(entry_count == index + 3);
    }
    REQUIRE(fputs("listed\n", stderr) >= 0);
    for (int step = 0; step < 20; step++) advance_model();
    REQUIRE(!closedir(directory));
    return MPI_Finalize();
}
