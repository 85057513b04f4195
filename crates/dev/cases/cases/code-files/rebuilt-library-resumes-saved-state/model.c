/* Prints the forcing of the first and of the last step. */
#include "model.h"

int get_forcing(void);

int main(int argc, char **argv) {
    int first_forcing = get_forcing();
    initialize_model(argc, argv);
    REQUIRE(respare_protect("first_forcing", &first_forcing, sizeof first_forcing) >= 0);
    for (restore_model(); step < 400; step++) {
        checkpoint_model();
        advance_model();
    }
    if (rank == 0) printf("first_forcing=%d last_forcing=%d\n", first_forcing, get_forcing());
    MPI_Finalize();
    return respare_finalize() < 0;
}
