//! The library that is preloaded into ranks and their children to stage their files.
//!
//! It runs in signal handlers, after `vfork`, on small stacks and before libc is initialized:
//! - Nothing allocates or waits for a lock.
//! - Paths and messages come from `buffers`, except where they must exist at an `exec`.
//! - A call that succeeds leaves `errno` unchanged.
//!
//! `c/` has the few parts that stable Rust cannot express.

#![no_std]
#![cfg_attr(not(feature = "staging"), allow(dead_code))]

#[macro_use]
mod kernel;
mod identity;
mod image;
mod launch_tag;

#[cfg(feature = "staging")]
mod agent;
#[cfg(feature = "staging")]
mod buffers;
#[cfg(feature = "staging")]
mod call_state;
#[cfg(feature = "staging")]
mod code_files;
#[cfg(feature = "staging")]
mod deferred_errors;
#[cfg(feature = "staging")]
mod descriptors;
#[cfg(feature = "staging")]
mod environment;
#[cfg(feature = "staging")]
mod failures;
#[cfg(feature = "staging")]
mod file_locks;
#[cfg_attr(not(target_arch = "x86_64"), path = "filter/absent.rs")]
#[cfg(feature = "staging")]
mod filter;
#[cfg(feature = "staging")]
mod foreign_memory;
#[cfg(feature = "staging")]
mod functions;
#[cfg(feature = "staging")]
mod lease;
#[cfg(feature = "staging")]
mod libraries;
#[cfg(feature = "staging")]
mod locations;
#[cfg(feature = "staging")]
mod mappings;
#[cfg(feature = "staging")]
mod process_links;
#[cfg(feature = "staging")]
mod programs;
#[cfg(feature = "staging")]
mod reads;
#[cfg(feature = "staging")]
mod startup;
#[cfg(feature = "staging")]
mod streams;
#[cfg(feature = "staging")]
mod system_calls;
#[cfg(feature = "staging")]
mod writes;

respare_interpose::define_runtime!();

/// A string as the program has passed it, which can be null.
type Text = *const core::ffi::c_char;
/// An argument that is only passed on.
type Opaque = *mut core::ffi::c_void;
type Result<T> = core::result::Result<T, respare_interpose::Errno>;
