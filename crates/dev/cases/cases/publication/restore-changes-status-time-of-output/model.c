/* Lists the properties of an output and its directory that differ between the start and the end of the run. */
#include "unmodified.h"
#include <dirent.h>
#include <sys/stat.h>

enum { PROPERTY_COUNT = 3 };
static const char *property_names[] = {"st_ctime", "directory_mtime", "d_ino"};

static void read_properties(long *values) {
    struct stat status;
    REQUIRE(!stat("results/field", &status));
    values[0] = status.st_ctim.tv_sec * 1000000000 + status.st_ctim.tv_nsec;
    REQUIRE(!stat("results", &status));
    values[1] = status.st_mtim.tv_sec * 1000000000 + status.st_mtim.tv_nsec;
    DIR *directory = opendir("results");
    for (struct dirent *entry; (entry = readdir(directory));)
        if (!strcmp(entry->d_name, "field")) values[2] = entry->d_ino;
    closedir(directory);
}

int main(int argc, char **argv) {
    initialize_model(argc, argv, MPI_THREAD_SINGLE);
    long before[PROPERTY_COUNT], after[PROPERTY_COUNT];
    REQUIRE(!mkdir("results", 0777) && write(open("results/field", O_RDWR | O_CREAT, 0666), "x", 1) == 1);
    read_properties(before);
    for (int step = 0; step < STEP_COUNT; step++) advance_model();
    read_properties(after);
    printf("changed:");
    for (int index = 0; index < PROPERTY_COUNT; index++)
        if (before[index] != after[index]) printf(" %s", property_names[index]);
    puts("");
    return MPI_Finalize();
}
