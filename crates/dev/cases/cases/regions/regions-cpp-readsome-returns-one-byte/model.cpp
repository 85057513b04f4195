// Waits for input with `peek`, and then takes the available bytes with `readsome`.
#include <cstdlib>
#include <fstream>
#include <iostream>
#include <mpi.h>
#include <respare.h>

int main(int argc, char **argv) {
    char text[64] = "";
    uint64_t step = 0;
    double viscosity = 0;
    MPI_Init(&argc, &argv);
    if (respare_init() < 0 || respare_protect("viscosity", &viscosity, sizeof viscosity) < 0) return 3;
    {
        std::ifstream input(argv[1]);
        if (input.peek() != EOF) input.readsome(text, sizeof text - 1);
        viscosity = std::atof(text);
    }
    if (respare_restore(&step) < 0 || respare_checkpoint(step) < 0) return 3;
    std::cout << "viscosity=" << viscosity << std::endl;
    MPI_Finalize();
    return respare_finalize() < 0;
}
