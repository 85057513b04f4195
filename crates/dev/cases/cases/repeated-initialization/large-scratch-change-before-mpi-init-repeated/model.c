/* Rewrites an existing scratch file with the next segment number before MPI_Init. */
#include "unmodified.h"
#include <sys/stat.h>

static int increment_segment_number(void) {
    char path[4096];
    int segment_number;
    snprintf(path, sizeof path, "%s/segment", getenv("SCRATCH_DIRECTORY"));
    FILE *file = fopen(path, "r+");
    REQUIRE(file && fscanf(file, "%d", &segment_number) == 1);
    struct stat status;
    REQUIRE(fstat(fileno(file), &status) == 0 && fclose(file) == 0 && (file = fopen(path, "w")));
    REQUIRE(fprintf(file, "%d\n", ++segment_number) > 0);
    for (off_t offset = ftello(file); offset < status.st_size; offset++) REQUIRE(fputc('x', file) != EOF);
    REQUIRE(fclose(file) == 0);
    return segment_number;
}

int main(int argc, char **argv) {
    int segment_number = increment_segment_number();
    initialize_model(argc, argv, MPI_THREAD_SINGLE);
    for (int step = 0; step < STEP_COUNT; step++) {
        advance_model();
        if (step == 50) fprintf(stderr, "step 50\n");
    }
    printf("%d is the segment number\n", segment_number);
    return finalize_model();
}
