//! Frees large memory off the threads that must stay responsive.

/// Drops `value` on a temporary thread, or on this one if none can start. The kernel needs about
/// 0.5 s per GB to free a file on tmpfs, which would delay heartbeats past the failure timeout.
pub fn drop_in_background(value: impl Send + 'static) {
    let _ = std::thread::Builder::new().name("respare-release".into()).spawn(|| drop(value));
}
