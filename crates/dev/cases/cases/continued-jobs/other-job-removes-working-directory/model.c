/* Runs the shell command argv[1] after the first epoch, which $SIGNAL_DIRECTORY/argv[2].events reports. */
#include "unmodified.h"

int main(int argc, char **argv) {
    initialize_model(argc, argv, MPI_THREAD_SINGLE);
    char command[256];
    snprintf(command, sizeof command, "grep -q epoch_saved \"$SIGNAL_DIRECTORY/%s.events\"", argv[2]);
    while (system(command) != 0) advance_model();
    int status = system(argv[1]);
    MPI_Finalize();
    return status != 0;
}
