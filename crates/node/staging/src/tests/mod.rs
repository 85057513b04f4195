//! Tests of the internals. The tests in `tests/` run whole jobs.

mod holes;
mod inode_history;
mod large_files;
mod other_writers;
mod publishing;
mod rounds;
mod scenario;
mod unfinished_steps;
