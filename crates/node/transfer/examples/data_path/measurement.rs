//! Wall and CPU time of repeated runs.

use std::thread;
use std::time::{Duration, Instant};

use rustix::time::{ClockId, clock_gettime};

const WARM_UP_TIME: Duration = Duration::from_millis(100);

#[derive(Default)]
pub struct Samples {
    wall_seconds: Vec<f64>,
    cpu_seconds: Vec<f64>,
}

fn read_cpu_seconds() -> f64 {
    Duration::try_from(clock_gettime(ClockId::ProcessCPUTime)).unwrap().as_secs_f64()
}

impl Samples {
    pub fn measure<T>(&mut self, run: impl FnOnce() -> T) -> T {
        let (start_cpu_seconds, start) = (read_cpu_seconds(), Instant::now());
        let result = run();
        self.wall_seconds.push(start.elapsed().as_secs_f64());
        self.cpu_seconds.push(read_cpu_seconds() - start_cpu_seconds);

        result
    }

    /// Records the time of the slowest of one thread per item. Like computing ranks, all threads are
    /// already on a core when they start.
    pub fn measure_in_parallel<T: Send>(&mut self, items: &mut [T], run: impl Fn(&mut T) + Sync) {
        let start_time = Instant::now() + WARM_UP_TIME;
        let times = map_in_parallel(items, |item| {
            while Instant::now() < start_time {
                thread::yield_now();
            }
            run(item);
            start_time.elapsed().as_secs_f64()
        });
        self.wall_seconds.push(times.iter().copied().fold(0.0, f64::max));
        self.cpu_seconds.push(times.iter().sum());
    }

    /// Prints the median and range of the wall time, and the median CPU time, in milliseconds.
    pub fn print(mut self, name: &str) {
        self.wall_seconds.sort_by(f64::total_cmp);
        self.cpu_seconds.sort_by(f64::total_cmp);
        let count = self.wall_seconds.len();
        let [min, median, max] = [0, count / 2, count - 1].map(|i| self.wall_seconds[i] * 1e3);
        let cpu = self.cpu_seconds[count / 2] * 1e3;

        println!("{name}: {median:.1} ms ({min:.0}-{max:.0}), CPU {cpu:.0}");
    }
}

/// Calls `run` for each item on a thread of its own.
pub fn map_in_parallel<I: Send, T: Send>(
    items: impl IntoIterator<Item = I>,
    run: impl Fn(I) -> T + Sync,
) -> Vec<T> {
    thread::scope(|scope| {
        let threads: Vec<_> = items.into_iter().map(|item| scope.spawn(|| run(item))).collect();
        threads.into_iter().map(|thread| thread.join().unwrap()).collect()
    })
}
