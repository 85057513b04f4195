//! Builds C and Fortran programs against the library and runs them under `respare run`.

mod api;
mod examples;
mod fence;
mod held_files;
mod input;
mod installation;
mod output;
mod panics;
mod process_manager;
mod regions;
mod shared_memory;
mod stdin;
mod support;
mod unstaged;
