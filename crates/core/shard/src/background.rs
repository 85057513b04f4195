//! Moves slow work off the threads that must stay responsive.
//!
//! Starting a thread needs the write lock on the process's memory map, which a thread of low
//! priority can hold for seconds. So a permanent dispatcher thread starts the temporary ones.

use std::sync::mpsc::{Sender, channel};
use std::sync::{Arc, Condvar, LazyLock, Mutex};
use std::thread::Builder;

type Task = Box<dyn FnOnce() + Send>;

const POISONED: &str = "counting does not panic";
static PENDING_DROP_COUNT: Mutex<usize> = Mutex::new(0);
static DROP_FINISHED: Condvar = Condvar::new();

static DISPATCHER: LazyLock<Sender<Task>> = LazyLock::new(|| {
    let (sender, tasks) = channel::<Task>();
    let builder = Builder::new().name("respare-dispatch".into());
    builder.spawn(|| tasks.into_iter().for_each(start_task)).expect("cannot start a thread");
    sender
});

/// Runs `task` on a new thread with `name`, or returns it if none can start.
fn try_start_thread(name: &str, task: Task) -> Option<Task> {
    let task = Arc::new(Mutex::new(Some(task)));
    let take_task = move || task.lock().expect("taking the task does not panic").take();
    let take_in_thread = take_task.clone();
    let run_task = move || take_in_thread().into_iter().for_each(|task| task());
    Builder::new().name(name.into()).spawn(run_task).err().and_then(|_| take_task())
}

/// Runs `task` on a new thread, or on this one if none can start.
fn start_task(task: Task) {
    try_start_thread("respare-task", task).into_iter().for_each(|task| task());
}

/// Runs `task` on a new thread with `name`, which has the caller's priority and CPUs. If none can start,
/// as at `ulimit -u`, it uses [`run_in_background`].
pub fn run_on_new_thread(name: &str, task: impl FnOnce() + Send + 'static) {
    try_start_thread(name, Box::new(task)).into_iter().for_each(run_in_background);
}

/// Starts the dispatcher ahead of its first use. Tasks get the priority of the calling thread.
pub fn start_background_dispatcher() {
    LazyLock::force(&DISPATCHER);
}

/// Runs `task` on a temporary thread.
pub fn run_in_background(task: impl FnOnce() + Send + 'static) {
    DISPATCHER.send(Box::new(task)).expect("the dispatcher never ends");
}

/// The kernel needs about 0.5 s per GB to free a file on tmpfs, which would delay heartbeats past
/// the failure timeout.
pub fn drop_in_background(value: impl Send + 'static) {
    *PENDING_DROP_COUNT.lock().expect(POISONED) += 1;
    run_in_background(|| {
        drop(value);
        *PENDING_DROP_COUNT.lock().expect(POISONED) -= 1;
        DROP_FINISHED.notify_all();
    });
}

/// Waits until every value of `drop_in_background` is freed.
pub fn wait_for_background_drops() {
    let count = PENDING_DROP_COUNT.lock().expect(POISONED);
    drop(DROP_FINISHED.wait_while(count, |count| *count > 0).expect(POISONED));
}
