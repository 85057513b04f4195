//! A runtime whose `spawn_blocking` works while the user has reached `ulimit -u`.

use std::io;
use std::time::Duration;

use tokio::runtime::{Builder, Runtime};

/// Builds a runtime that starts one blocking thread at once, and keeps all of them. If it cannot start
/// another, it then queues the task; without any such thread, `spawn_blocking` would panic.
pub fn build_with_permanent_threads(builder: &mut Builder) -> io::Result<Runtime> {
    let runtime = builder.thread_keep_alive(Duration::MAX).build()?;
    // Like the later ones, the thread inherits the priority and CPUs of the thread that runs the runtime.
    runtime.spawn(async { drop(tokio::task::spawn_blocking(|| ())) });
    Ok(runtime)
}
