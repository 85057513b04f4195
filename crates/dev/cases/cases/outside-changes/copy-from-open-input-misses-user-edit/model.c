/* Opens `input`, waits until the file argv[1] exists, and then prints the length of `input` and copies it. */
#include "unmodified.h"
#include <sys/stat.h>

int main(int argc, char **argv) {
    initialize_model(argc, argv, MPI_THREAD_SINGLE);
    int input = open("input", O_RDWR), copy = open("copy", O_WRONLY | O_CREAT | O_TRUNC, 0666);
    REQUIRE(input >= 0 && copy >= 0);
    fputs("await 1\n", stderr);
    while (access(argv[1], F_OK)) advance_model();
    char byte;
    const char *control = getenv("CONTROL");
    if (control && *control) REQUIRE(pread(input, &byte, 1, 0) == 1);
    struct stat status;
    REQUIRE(!fstat(input, &status));
    printf("size=%ld end=%ld\n", (long)status.st_size, (long)lseek(input, 0, SEEK_END));
    REQUIRE(copy_file_range(input, &(off_t){0}, copy, NULL, 4096, 0) > 0 && !close(copy) && !close(input));
    return MPI_Finalize();
}
