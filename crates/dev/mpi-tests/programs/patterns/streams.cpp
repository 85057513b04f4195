/* I/O patterns in C++. */
#include "patterns.h"

#include <condition_variable>
#include <filesystem>
#include <fstream>
#include <future>
#include <iostream>
#include <mutex>
#include <shared_mutex>
#include <thread>

namespace fs = std::filesystem;
using namespace std::chrono_literals;

static void run_held_stream() {
    std::ofstream stream(current->name);
    FOR_EACH_STEP stream << create_line();
}

static void run_flushed_stream() {
    std::ofstream stream(current->name, std::ios::app);
    FOR_EACH_STEP stream << STEP << std::endl;
}

static void run_static_stream() {
    FOR_EACH_STEP if (STEP > 2) {
        static std::ofstream stream(current->name);
        stream << create_line();
    }
}

static void run_wide_stream() {
    std::wofstream stream(current->name);
    FOR_EACH_STEP stream << L"step " << STEP << L'\n';
}

static void run_own_buffer() {
    char buffer[70];
    std::ofstream stream;
    stream.rdbuf()->pubsetbuf(buffer, sizeof buffer);
    stream.open(current->name, std::ios::binary);
    FOR_EACH_STEP stream.write(create_line(), LINE_BYTES), RECORD(long(stream.tellp()));
}

static void run_mode_flag() {
    auto mode = std::ios::trunc;
    FOR_EACH_STEP std::ofstream(current->name, mode) << create_line(), mode = std::ios::app;
}

static void run_update_in_place() {
    std::fstream stream(current->name, std::ios::in | std::ios::out | std::ios::trunc);
    FOR_EACH_STEP {
        std::string line;
        stream.seekp(STEP * LINE_BYTES) << create_line();
        CHECK(getline(stream.seekg(STEP / 2 * LINE_BYTES), line));
        record_bytes(line.data(), line.size());
    }
}

static void read_numbers(std::istream &stream) {
    FOR_EACH_STEP for (long index = 0, number; index < 16; index++) {
        CHECK(stream >> number);
        RECORD(number);
    }
}

static void run_input_stream() {
    std::ifstream stream("input");
    read_numbers(stream);
}

static void run_standard_input() { read_numbers(std::cin); }

static void run_redirected_log() {
    std::ofstream stream(current->name);
    auto *original = std::clog.rdbuf(stream.rdbuf());
    FOR_EACH_STEP std::clog << create_line();
    std::clog.rdbuf(original);
}

static void run_filesystem_calls() {
    FOR_EACH_STEP {
        auto directory = fs::path(current->name) / std::to_string(STEP) / "fields";
        fs::create_directories(directory);
        std::ofstream(directory / "data") << create_line();
        fs::copy_file(directory / "data", directory / "copy");
        if (STEP > 1) RECORD(fs::remove_all(fs::path(current->name) / std::to_string(STEP - 2)));
    }
}

static void run_directory_iterator() {
    fs::create_directory(current->name);
    for (int index = 0; index < STEP_COUNT; index++)
        std::ofstream(fs::path(current->name) / std::to_string(index)) << std::string(index, 'x');
    uintmax_t total_bytes = 0;
    for (auto &entry : fs::directory_iterator(current->name)) total_bytes += entry.file_size(), wait_for_cut();
    RECORD(total_bytes);
}

/* The writer and the future wait with absolute timeouts during most cuts. */
static void run_asynchronous_writer() {
    std::mutex mutex;
    std::condition_variable condition;
    std::string queue, name = current->name;
    bool is_finished = false;
    auto writer = std::async(std::launch::async, [&] {
        std::ofstream stream(name);
        for (std::unique_lock lock(mutex); !is_finished || !queue.empty(); queue.clear())
            condition.wait_for(lock, 5000s, [&] { return is_finished || !queue.empty(); }), stream << queue;
    });
    auto watchdog = std::async(std::launch::async, [&] { return writer.wait_for(5000s); });
    FOR_EACH_STEP std::scoped_lock{mutex}, queue += create_line(), condition.notify_one();
    std::scoped_lock{mutex}, is_finished = true, condition.notify_one();
    CHECK(watchdog.get() == std::future_status::ready);
}

static void run_held_locks() {
    std::recursive_mutex recursive_mutex;
    std::shared_mutex shared_mutex;
    std::scoped_lock outer_lock(recursive_mutex);
    FOR_EACH_STEP {
        std::scoped_lock inner_locks(recursive_mutex, shared_mutex);
        wait_for_cut();
        STEP++;
    }
}

int main(int argc, char **argv) {
    /* The first pattern runs on rank 0, which has stdin. */
    ADD_PATTERN(standard_input), ADD_PATTERN(held_stream), ADD_PATTERN(flushed_stream);
    ADD_PATTERN(static_stream), ADD_PATTERN(wide_stream), ADD_PATTERN(own_buffer);
    ADD_PATTERN(mode_flag), ADD_PATTERN(update_in_place), ADD_PATTERN(input_stream);
    ADD_PATTERN(redirected_log), ADD_PATTERN(filesystem_calls), ADD_PATTERN(directory_iterator);
    ADD_PATTERN(asynchronous_writer), ADD_PATTERN(held_locks);
    return run_patterns(argc, argv);
}
