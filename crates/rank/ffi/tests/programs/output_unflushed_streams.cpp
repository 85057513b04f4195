// Never flushes its C++ streams.
#include <cstdlib>
#include <fstream>
#include <iostream>
#include <memory>
#include <string>

#include "respare.h"

struct DerivedBuffer : std::filebuf {};

int main() {
    std::ios::sync_with_stdio(false);
    const std::string rank = std::getenv("RESPARE_RANK");
    uint64_t step = 0;
    if (respare_init() < 0 || respare_restore(&step) < 0) return 1;
    std::ofstream log("log-" + rank);
    auto wide_log = std::make_unique<std::wofstream>("wide-" + rank);
    static DerivedBuffer buffer;
    std::ostream derived_log(buffer.open("derived-" + rank, std::ios::out));
    std::fstream records("records-" + rank, std::ios::in | std::ios::out | std::ios::trunc);
    for (int index = 0; index < 5000; index++) records << index << ' ';
    records.seekg(0);
    log << "header\n";
    std::cout << "header\n";
    for (int record; step < 100; step++) {
        if (respare_checkpoint(step) < 0 || !(records >> record)) return 1;
        log << step << ' ' << log.tellp() << ' ' << record << '\n';
        *wide_log << step << L'\n';
        derived_log << step << '\n';
        std::cout << step << '\n';
    }
    return respare_finalize();
}
