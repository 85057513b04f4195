//! Replaces functions of libc in a preloaded library.
//!
//! A replaced function can run in a signal handler, after `vfork` and before any constructor. Nothing
//! here therefore allocates, locks or uses `std`.
//!
//! `pthread_cancel` and `longjmp` leave through the replaced functions. The libraries are built with
//! `panic = "abort"` and the ABI "C", so their frames have no landing pads, and no destructor runs
//! then. "C-unwind" would add a landing pad that aborts a cancellation.

#![cfg_attr(not(test), no_std)]

mod definition;
mod errno;
mod link_map;
#[doc(hidden)]
pub mod runtime;
mod text;

pub use self::definition::NextFunction;
pub use self::errno::{Errno, ReturnValue, SavedErrno, get_errno, set_errno};
pub use self::link_map::{LinkMap, StringTag};
pub use self::text::{
    ByteString, PATH_MAX, PathBuffer, TextBuffer, borrow_text, get_variable, parse_number,
};
