// Reads inputs sequentially across steps. Only `skipping` is positioned by the program.
#include <fcntl.h>
#include <unistd.h>

#include <cstdio>
#include <cstdlib>
#include <fstream>
#include <memory>

#include "respare.h"

int main() {
    const int rank = std::atoi(std::getenv("RESPARE_RANK"));
    uint64_t step = 0;
    if (respare_init() < 0 || respare_restore(&step) < 0) return 1;
    char line[9] = {}, *absolute_path = realpath("../absolute", nullptr);
    int descriptor = open("forcing", O_RDONLY), netcdf = open("netcdf", O_RDONLY);
    FILE *relative = fopen("forcing", "r"), *absolute = fopen(absolute_path, "r");
    FILE *skipping = fopen("positioned", "r");
    std::ifstream stack_stream("stream");
    auto heap_stream = std::make_unique<std::ifstream>(absolute_path);
    long values[5];
    if (read(descriptor, line, 8) != 8 || fscanf(relative, "%ld", values) != 1) return 2;
    stack_stream >> values[0];
    for (uint64_t index = 0; index < step; index++)
        if (fscanf(skipping, "%ld", values) != 1) return 3;
    for (off_t cached_offset = 0; step < 100; step++) {
        if (respare_checkpoint(step) < 0) return 1;
        // The NetCDF library caches its descriptor's offset like this.
        if (lseek(netcdf, 0, SEEK_CUR) != cached_offset) return 4;
        cached_offset = lseek(netcdf, 8 * step + 8, SEEK_SET);
        for (int index = 0; index < 50 + rank; index++) {
            if (read(descriptor, line, 8) != 8 || fscanf(relative, "%ld", &values[0]) != 1 ||
                fscanf(absolute, "%ld", &values[1]) != 1 || !(stack_stream >> values[2]) ||
                !(*heap_stream >> values[3]))
                return 5;
        }
        if (fscanf(skipping, "%ld", &values[4]) != 1) return 6;
        for (long value : values) printf("%ld ", value);
        fputs(line, stdout);
    }
    return respare_finalize();
}
