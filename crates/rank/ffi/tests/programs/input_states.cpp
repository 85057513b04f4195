// Holds 1500 inputs open, and reads two short ones up to their end-of-file flags.
#include <sys/resource.h>

#include <cstdio>
#include <fstream>
#include <string>
#include <vector>

#include "respare.h"

int main() {
    uint64_t step = 0;
    rlimit limit;
    getrlimit(RLIMIT_NOFILE, &limit);
    limit.rlim_cur = limit.rlim_max;
    setrlimit(RLIMIT_NOFILE, &limit);
    if (respare_init() < 0 || respare_restore(&step) < 0) return 1;
    std::vector<FILE *> streams(1500);
    for (FILE *&stream : streams) stream = fopen("forcing", "r");
    FILE *short_stream = fopen("short", "r");
    std::ifstream short_file_stream("short");
    for (; step < 30; step++) {
        if (respare_checkpoint(step) < 0) return 1;
        long sum = 0, value = 0;
        for (FILE *stream : streams)
            if (fscanf(stream, "%ld", &value) == 1) sum += value;
        printf("%ld %d %d\n", sum, feof(short_stream), int(short_file_stream.rdstate()));
        if (!feof(short_stream)) getc(short_stream);
        if (!short_file_stream.eof()) short_file_stream.get();
    }
    return respare_finalize();
}
