/* Under an flock that does not wait, writes the two words of "record" in different steps. Then it creates "ready", and appends to "blocker". */
#include "unmodified.h"
#include <sys/file.h>

int main(int argc, char **argv) {
    initialize_model(argc, argv, MPI_THREAD_SINGLE);
    advance_model();
    int descriptor = open("record", O_RDWR);
    REQUIRE(!flock(descriptor, LOCK_EX | LOCK_NB) && pwrite(descriptor, "new", 3, 0) == 3);
    advance_model();
    REQUIRE(pwrite(descriptor, "new", 3, 4) == 3 && !close(descriptor) && !close(creat("ready", 0666)));
    REQUIRE((descriptor = open("blocker", O_WRONLY | O_APPEND)) >= 0 && write(descriptor, "line\n", 5) == 5 && !close(descriptor));
    advance_model();
    return MPI_Finalize();
}
