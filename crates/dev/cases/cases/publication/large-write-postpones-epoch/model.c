/* Writes restarts of argv[1] MiB, with a collective after each MiB, while the gate of step 1000000 is closed. It
 * keeps each restart for about a second. With the argument "exit" it writes nothing. */
#include "unmodified.h"

int main(int argc, char **argv) {
    static char field[1 << 20];
    initialize_model(argc, argv, MPI_THREAD_SINGLE);
    while (!is_variant("exit") && poll_gate_file(get_gate_path(1000000))) {
        unlink("restart");
        int restart = open("restart", O_CREAT | O_WRONLY, 0666);
        for (int index = 0; index < atoi(argv[1]); index++) {
            memset(field, index + 1, sizeof field);
            REQUIRE(write(restart, field, sizeof field) == sizeof field);
            MPI_Barrier(MPI_COMM_WORLD);
        }
        REQUIRE(close(restart) == 0);
        for (int step = 0; step < 80; step++) advance_model();
    }
    return finalize_model();
}
