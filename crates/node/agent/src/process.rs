//! The process-wide settings of an agent.

use std::hint::black_box;

use rustix::process::{Signal, getpid, kill_process};

/// The control thread's heap is extended by this much at the start, and keeps it.
const HEAP_RESERVE_BYTES: usize = 4 << 20;
/// The part of the reserve that is touched. Before Linux 6.4 a page fault locks the memory map.
const TOUCHED_HEAP_BYTES: usize = 512 << 10;

/// Call it on the control thread.
pub(crate) fn prepare_process() {
    end_process_on_panic();
    reserve_heap();
    respare_shard::start_background_dispatcher();
}

/// Turns a panic in any thread into the crash of this node, which the job survives. Otherwise the
/// control thread would continue its heartbeats for a node that does no work.
fn end_process_on_panic() {
    let print_panic = std::panic::take_hook();
    std::panic::set_hook(Box::new(move |panic| {
        // SIGALRM ends the process if stderr is blocked.
        // SAFETY: the call takes and returns integers.
        unsafe { libc::alarm(5) };
        print_panic(panic);
        // Unlike `abort`, this writes no core file with the node's shards.
        let _ = kill_process(getpid(), Signal::KILL);
    }));
}

/// Growing or shrinking the heap waits for the lock on the memory map, which a thread of low
/// priority can hold for longer than the failure timeout.
fn reserve_heap() {
    // SAFETY: the calls take and return integers.
    unsafe {
        libc::mallopt(libc::M_MMAP_THRESHOLD, (HEAP_RESERVE_BYTES + 4096) as i32);
        libc::mallopt(libc::M_TRIM_THRESHOLD, 2 * HEAP_RESERVE_BYTES as i32);
    }
    let mut reserve = Vec::<u8>::with_capacity(HEAP_RESERVE_BYTES);
    reserve.resize(TOUCHED_HEAP_BYTES, 1);
    black_box(reserve);
}

#[cfg(test)]
mod tests {
    use std::os::unix::process::ExitStatusExt;
    use std::process::Command;

    use super::*;

    const CHILD_VARIABLE: &str = "RESPARE_TEST_PANIC";

    #[test]
    fn panic_of_a_background_thread_ends_the_process() {
        if std::env::var_os(CHILD_VARIABLE).is_some() {
            prepare_process();
            return drop(std::thread::spawn(|| panic!("the publisher failed")).join());
        }
        let mut command = Command::new(std::env::current_exe().unwrap());
        command.args(["panic_of_a_background_thread", "--nocapture"]).env(CHILD_VARIABLE, "1");
        let output = command.env("RUST_BACKTRACE", "0").output().unwrap();
        assert_eq!(output.status.signal(), Some(libc::SIGKILL));
        assert!(String::from_utf8_lossy(&output.stderr).contains("the publisher failed"));
    }
}
