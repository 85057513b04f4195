/* model START_PATH: once that file exists, claims each unclaimed task with mkdir or O_EXCL, and prints its number. */
#include "unmodified.h"

#include <sys/stat.h>

int main(int argc, char **argv) {
    initialize_model(argc, argv, MPI_THREAD_SINGLE);
    while (access(argv[1], F_OK) != 0) advance_model();
    for (int task = 1; task <= 6; task++) {
        char name[32];
        snprintf(name, sizeof name, "task-%d", task);
        int result = task % 2 ? mkdir(name, 0777) : open(name, O_CREAT | O_EXCL | O_WRONLY, 0666);
        REQUIRE((result >= 0 || errno == EEXIST) && access(name, F_OK) == 0);
        if (result >= 0) printf("%d\n", task);
        for (int step = 0; step < (result >= 0 ? 50 : 0); step++) advance_model();
    }
    return MPI_Finalize();
}
