#include <dirent.h>
#include <libgen.h>

#include "model.h"

int main(int argc, char **argv) {
    char path[RESPARE_MAX_PATH], sibling[2 * RESPARE_MAX_PATH];
    int match_count = 0;
    initialize_model(argc, argv);
    restore_model();
    REQUIRE(respare_get_output_path("frames/data", RESPARE_OUTPUT_CREATE, path, sizeof path) == 0);
    const char *directory = is_variant("path") ? dirname(path) : "frames";
    sprintf(sibling, "%s/index.txt", directory);
    REQUIRE(close(creat(sibling, 0644)) == 0);
    DIR *listing = opendir(directory);
    REQUIRE(listing);
    for (struct dirent *entry; (entry = readdir(listing));) match_count += !strcmp(entry->d_name, "index.txt");
    printf("%d\n", match_count);
    closedir(listing);
    MPI_Finalize();
    return respare_finalize() < 0;
}
