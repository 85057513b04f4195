//! Starts, checkpoints, restores and watches the ranks of one worker node.
//!
//! A [`Supervisor`] executes [`RankCommand`](respare_types::ranks::RankCommand)s on its own thread.
//! Helper tasks turn sockets, process exits and slow operations into inputs of one event loop.
//! After each input the loop does whatever the new state allows, so the order of inputs is free.

mod budget;
mod buffers;
mod call_rate;
mod channels;
mod config;
mod connection;
mod descendants;
mod direct_signals;
mod epoch;
mod event_loop;
mod exits;
mod generation;
mod growth;
mod handle;
mod hang;
mod idle;
mod images;
mod interception;
mod late_cut;
mod launch;
mod launch_errors;
mod lease;
mod output;
mod pause;
mod program_end;
mod queued_signals;
mod rank;
mod refusal;
mod remaining_processes;
mod restart_files;
mod restore;
mod sharing;
mod signals;
mod spawn;
pub mod stderr_backlog;
mod termination_sender;
mod trees;
mod watchdog;
mod wrapper_signals;

pub use direct_signals::FORWARDED_SIGNALS;
pub use respare_staging::{find_first_versions, hold_code_files, remove_undo_log};
pub use termination_sender::{is_termination_from_rank, record_termination_senders};

pub use config::{RankConfigurator, SupervisorConfig};
pub use exits::may_be_kill;
pub use handle::Supervisor;
pub use sharing::enable_page_sharing;
pub use spawn::ChildCommand;

/// The handle by which commands and events refer to a shard.
pub type SharedShard = std::sync::Arc<respare_shard::Shard>;
