//! The step time of a two-rank program that computes and exchanges halos while `run_load` runs.

use std::io::{Read, Write};
use std::net::TcpStream;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;
use std::time::{Duration, Instant};

use crate::network::Network;

const COMPUTE_TIME: Duration = Duration::from_millis(1);
const HALO_BYTES: usize = 16 << 10;

/// Returns the duration of each step. The first byte of a halo announces the last step.
fn run_rank(mut socket: &TcpStream, is_finished: &AtomicBool) -> Vec<Duration> {
    let (mut outgoing, mut incoming) = ([0; HALO_BYTES], [0; HALO_BYTES]);
    let mut step_times = Vec::new();
    while outgoing[0] == 0 && incoming[0] == 0 {
        let start = Instant::now();
        while start.elapsed() < COMPUTE_TIME {
            std::hint::spin_loop();
        }
        outgoing[0] = is_finished.load(Ordering::Relaxed).into();
        socket.write_all(&outgoing).unwrap();
        socket.read_exact(&mut incoming).unwrap();
        step_times.push(start.elapsed());
    }
    step_times
}

/// Prints the step times of ranks on nodes 0 and 1, and the time that they lost in total.
pub fn measure_step_times(name: &str, network: &Network, run_load: impl FnOnce()) {
    let (first, second) = network.connect_nodes(0, 1);
    let is_finished = AtomicBool::new(false);
    let mut times = thread::scope(|scope| {
        scope.spawn(|| run_rank(&second, &is_finished));
        let rank = scope.spawn(|| run_rank(&first, &is_finished));
        run_load();
        is_finished.store(true, Ordering::Relaxed);
        rank.join().unwrap()
    });
    times.sort();
    let [p50, p99] = [50, 99].map(|percent| times[times.len() * percent / 100]);
    let lost: Duration = times.iter().map(|time| *time - COMPUTE_TIME).sum();
    println!("{name}: p50 {p50:.2?}, p99 {p99:.2?}, {lost:.0?} lost in {} steps", times.len());
}
