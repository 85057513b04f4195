/* Rank 0 writes a file every 5 steps and counts the files. At the end it prints their names in the order of readdir. */
#include <dirent.h>
#include <sys/stat.h>

#include "unmodified.h"

static void list_history_files(int must_print) {
    DIR *directory = opendir("history");
    REQUIRE(directory);
    for (struct dirent *entry; (entry = readdir(directory));)
        if (must_print && entry->d_name[0] != '.') printf("%s ", entry->d_name);
    closedir(directory);
}

int main(int argc, char **argv) {
    initialize_model(argc, argv, MPI_THREAD_SINGLE);
    if (rank == 0) REQUIRE(mkdir("history", 0777) == 0);
    for (int step = 0; step < 80; step++) {
        if (rank == 0 && step % 5 == 0) {
            char name[32];
            snprintf(name, sizeof name, "history/step%d", step);
            REQUIRE(close(creat(name, 0666)) == 0);
            list_history_files(0);
        }
        advance_model();
    }
    if (rank == 0) list_history_files(1);
    return finalize_model();
}
