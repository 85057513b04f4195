// A watchdog that the main thread notifies in time, after the rollback. libstdc++ takes the result of wait_for from the clock.
#include <atomic>
#include <condition_variable>
#include <thread>

static std::mutex mutex;
static std::condition_variable progress;
static std::thread watchdog;
static std::atomic<bool> is_waiting;
static int failure_count;

extern "C" void start_watchdog(int timeout_seconds) {
    watchdog = std::thread([=] {
        std::unique_lock<std::mutex> lock(mutex);
        is_waiting = true;
        failure_count += progress.wait_for(lock, std::chrono::seconds(timeout_seconds)) == std::cv_status::timeout;
        // Every later reading has the real time.
        timespec time;
        clock_gettime(CLOCK_MONOTONIC, &time);
        failure_count += std::chrono::steady_clock::now().time_since_epoch() < std::chrono::seconds(time.tv_sec);
    });
    while (!is_waiting) std::this_thread::yield();
}

extern "C" int stop_watchdog() {
    { std::lock_guard<std::mutex> lock(mutex); }
    progress.notify_all();
    watchdog.join();
    return failure_count;
}
