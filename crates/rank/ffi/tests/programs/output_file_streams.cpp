// C++ file streams own a C stream, but read and write its descriptor directly.
#include <cstdlib>
#include <fstream>
#include <string>

#include "respare.h"

static std::ofstream log_stream;
static std::fstream record_stream;

static void flush_streams() {
    log_stream.flush();
    record_stream.flush();
}

int main() {
    const std::string rank = std::getenv("RESPARE_RANK");
    uint64_t step = 0;
    if (respare_init() < 0 || respare_restore(&step) < 0) return 1;
    if (respare_add_flush_function(flush_streams) < 0) return 1;
    log_stream.open("log-" + rank);
    log_stream << "header\n";
    record_stream.open("records-" + rank, std::ios::in | std::ios::out | std::ios::trunc);
    record_stream << std::string(20000, '.');
    record_stream.seekp(0);
    for (; step < 100; step++) {
        if (respare_checkpoint(step) < 0) return 1;
        log_stream << step << '\n';
        record_stream << step << ' ';
    }
    return respare_finalize();
}
