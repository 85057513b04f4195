#include <fstream>

#include "model.h"

int main(int argc, char **argv) {
    long number;
    initialize_model(argc, argv);
    std::ifstream input("/dev/stdin");
    REQUIRE(input >> number);
    if (is_variant("initialization"))
        for (int index = 0; index < 7; index++) REQUIRE(input >> number);
    value = 0;
    for (restore_model(); step < 40; step++) {
        checkpoint_model();
        REQUIRE(is_variant("initialization") || input >> number);
        value += number;
    }
    printf("%.0f\n", value);
    MPI_Finalize();
    return respare_finalize() < 0;
}
