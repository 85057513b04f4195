/* Removes `inbox/request`. After 20 steps, it prints the entries of `inbox`, and renames that directory to `final`. */
#include <dirent.h>

#include "unmodified.h"

int main(int argc, char **argv) {
    initialize_model(argc, argv, MPI_THREAD_SINGLE);
    REQUIRE(!unlink("inbox/request") && puts("removed") >= 0 && !fflush(stdout));
    for (int step = 0; step < 20; step++) advance_model();
    DIR *directory = opendir("inbox");
    REQUIRE(directory);
    for (struct dirent *entry; (entry = readdir(directory));)
        if (entry->d_name[0] != '.') printf("listed=%s\n", entry->d_name);
    REQUIRE(!closedir(directory) && !rename("inbox", "final"));
    return MPI_Finalize();
}
