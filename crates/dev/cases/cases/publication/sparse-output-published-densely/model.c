/* The file starts and ends with a hole. argv[1] is the distance between its records. */
#include "unmodified.h"

int main(int argc, char **argv) {
    initialize_model(argc, argv, MPI_THREAD_SINGLE);
    int file = open("field", O_RDWR | O_CREAT, 0666), distance = atoi(argv[1]);
    REQUIRE(!ftruncate(file, 4 * distance));
    for (int index = 1; index < 4; index++) REQUIRE(pwrite(file, "record", 6, index * distance) == 6);
    off_t data_offset = lseek(file, 0, SEEK_DATA);
    for (int step = 0; step < STEP_COUNT; step++) advance_model();
    printf("has_same_data_offset=%d\n", lseek(file, 0, SEEK_DATA) == data_offset);
    return finalize_model();
}
