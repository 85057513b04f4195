/* Reads a record of 4 bytes from each of two opens of argv[1] in the initialization. With argv[2], step 5 reads another. */
#include "model.h"

static void read_record(const char *path, char *record) {
    int descriptor = open(path, O_RDONLY);
    REQUIRE(read(descriptor, record, 4) == 4 && close(descriptor) == 0);
}

int main(int argc, char **argv) {
    char records[13] = "";
    initialize_model(argc, argv);
    read_record(argv[1], records);
    read_record(argv[1], records + 4);
    for (restore_model(); step < 40; step++) {
        checkpoint_model();
        advance_model();
        if (argc > 2 && step == 5) read_record(argv[1], records + 8);
    }
    puts(records);
    MPI_Finalize();
    return respare_finalize() < 0;
}
