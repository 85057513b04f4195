#include "model.h"

int main(int argc, char **argv) {
    char records[13] = "";
    initialize_model(argc, argv);
    REQUIRE(read(STDIN_FILENO, records, 4) == 4);
    REQUIRE(getenv("CONTROL") || freopen(NULL, "rb", stdin));
    REQUIRE(read(STDIN_FILENO, records + 4, 4) == 4);
    REQUIRE(getenv("CONTROL") || freopen("/dev/stdin", "r", stdin));
    REQUIRE(fread(records + 8, 1, 4, stdin) >= 3 && freopen("/dev/null", "r", stdin));
    restore_model();
    checkpoint_model();
    puts(records);
    MPI_Finalize();
    return respare_finalize() < 0;
}
