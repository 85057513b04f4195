//! The functions of libc that would show the application that it was suspended or restored.

/// Runs before the image is saved, while the other threads are suspended.
pub(crate) fn prepare_cut() {}

/// Runs after a cut, before the other threads continue.
pub(crate) fn resume(_is_restored: bool) {}
