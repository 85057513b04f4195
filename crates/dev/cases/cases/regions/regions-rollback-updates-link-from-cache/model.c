/* Each step reads "table", which is a hard link of a cache file. Step 5 removes that link, writes the next version of the cache file, and links it. */
#include "model.h"

static void install_table(const char *cache_path, int version) {
    unlink("table");
    FILE *file = fopen(cache_path, "w");
    REQUIRE(file && fprintf(file, "%d\n", version) > 0 && fclose(file) == 0);
    REQUIRE(link(cache_path, "table") == 0);
}

int main(int argc, char **argv) {
    char cache_path[4096];
    snprintf(cache_path, sizeof cache_path, "%s/.cache/table", getenv("HOME"));
    initialize_model(argc, argv);
    if (!restore_model()) install_table(cache_path, 1);
    for (; step < 8; step++) {
        checkpoint_model();
        int version;
        FILE *file = fopen("table", "r");
        REQUIRE(file && fscanf(file, "%d", &version) == 1 && fclose(file) == 0);
        printf("%d\n", version);
        if (step == 5) {
            install_table(cache_path, 2);
            /* No checkpoint follows before the kill. */
            fprintf(stderr, "installed\n");
            while (access(getenv("RELEASE_PATH"), F_OK) != 0) usleep(10000);
        }
    }
    MPI_Finalize();
    return respare_finalize() < 0;
}
