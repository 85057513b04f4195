//! A server for the PMI-1 wire protocol: lines of `key=value` words on an inherited socket.

pub(crate) mod intel;

use std::collections::HashMap;
use std::io;
use std::os::fd::{AsRawFd, OwnedFd};
use std::process::Command;
use std::sync::{Arc, Mutex};

use respare_rank_ipc::environment::AGENT_BARRIER_REQUEST;
use respare_types::Rank;
use tokio::io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::net::UnixStream;
use tokio::task::JoinSet;

use crate::applications::find_application_index;
use crate::cleanup::{get_segment_name, record_segment};
use crate::context::GenerationContext;
use crate::pmi_barrier::PmiBarrier;

/// The limits that MPICH's own process manager announces.
const LIMITS: &str = "kvsname_max=256 keylen_max=64 vallen_max=1024";
const MAX_LINE_BYTES: u64 = 4096;

pub(crate) struct PmiServer {
    rank_sockets: HashMap<Rank, OwnedFd>,
}

struct Node {
    context: Arc<GenerationContext>,
    store: Mutex<Store>,
    barrier: PmiBarrier,
}

#[derive(Default)]
struct Store {
    values: HashMap<String, String>,
    /// The local puts since the last barrier, as lines of `key value`.
    unshared_puts: String,
}

impl PmiServer {
    pub fn start(context: &Arc<GenerationContext>, tasks: &mut JoinSet<()>) -> io::Result<Self> {
        let blocks = context.layout.list_worker_runs().into_iter().map(|(workers, rank_count)| {
            format!(",({},{},{rank_count})", workers.start, workers.len())
        });
        let mapping = format!("(vector{})", String::from_iter(blocks));
        let values = HashMap::from([("PMI_process_mapping".to_owned(), mapping)]);
        let node = Arc::new(Node {
            context: context.clone(),
            store: Mutex::new(Store { values, ..Store::default() }),
            barrier: PmiBarrier::new(context, false),
        });
        let mut rank_sockets = HashMap::new();
        for rank in context.get_local_ranks().map(Rank) {
            let (server_socket, rank_socket) = std::os::unix::net::UnixStream::pair()?;
            server_socket.set_nonblocking(true)?;
            let (node, stream) = (node.clone(), UnixStream::from_std(server_socket)?);
            // An I/O error means that the rank has exited, which its supervisor reports.
            tasks.spawn(async move { drop(node.serve_rank(rank, stream).await) });
            rank_sockets.insert(rank, rank_socket.into());
        }
        Ok(Self { rank_sockets })
    }

    /// Returns the socket that the rank must inherit.
    pub fn configure_rank(
        &mut self,
        context: &GenerationContext,
        rank: Rank,
        command: &mut Command,
    ) -> OwnedFd {
        let socket = self.rank_sockets.remove(&rank).expect("each local rank is configured once");
        let local_ranks = context.get_local_ranks();
        for name in respare_rank_ipc::environment::FOREIGN_PMI_VARIABLES {
            command.env_remove(name);
        }
        intel::set_processor_variables(command, &context.processor_variables, local_ranks.clone());
        command
            .env("PMI_FD", socket.as_raw_fd().to_string())
            .env(respare_rank_ipc::environment::PMI_SERVER, "1")
            .env("PMI_RANK", rank.to_string())
            .env("PMI_SIZE", context.layout.rank_count.to_string())
            .env("MPI_LOCALRANKID", (rank.0 - local_ranks.start).to_string())
            .env("MPI_LOCALNRANKS", local_ranks.len().to_string());
        socket
    }
}

/// Returns the 32-bit FNV-1a hash with which MPICH 5 names its shared memory.
fn hash_namespace(namespace: &str) -> u32 {
    namespace
        .bytes()
        .fold(0x811c_9dc5, |hash, byte| (hash ^ u32::from(byte)).wrapping_mul(0x0100_0193))
}

/// Returns the value of the word `name=value` in `line`, or an empty string.
fn get_field<'a>(line: &'a str, name: &str) -> &'a str {
    line.split(' ').find_map(|word| word.strip_prefix(name)?.strip_prefix('=')).unwrap_or_default()
}

/// Returns the text after `name=` for a field that ends the line and may contain spaces.
fn get_last_field<'a>(line: &'a str, name: &str) -> &'a str {
    line.split_once(&format!(" {name}=")).map_or("", |(_, value)| value)
}

/// Returns the name of the segment whose path MPICH 4 publishes in hexadecimal as `value`.
fn parse_segment_name(value: &str) -> Option<String> {
    let path = String::from_utf8(hex::decode(value.get(..value.len() & !1)?).ok()?).ok()?;
    get_segment_name(path.split('\0').next()?).map(str::to_owned)
}

pub(crate) fn format_appnum_reply(context: &GenerationContext, rank: Rank) -> String {
    format!("appnum rc=0 appnum={}", find_application_index(&context.application_ends, rank.0))
}

pub(crate) fn report_abort_request(context: &GenerationContext, rank: Rank, line: &str) {
    let error_code = get_field(line, "exitcode").parse().unwrap_or(1);
    context.report_abort(rank, error_code, get_last_field(line, "message"));
}

impl Node {
    async fn serve_rank(&self, rank: Rank, stream: UnixStream) -> io::Result<()> {
        let mut stream = BufReader::new(stream);
        let mut line = Vec::new();
        loop {
            line.clear();
            if (&mut stream).take(MAX_LINE_BYTES).read_until(b'\n', &mut line).await? == 0 {
                return Ok(());
            }
            // Without a reply the rank waits until the failure that was reported ends the job.
            if let Some(reply) =
                self.execute_command(rank, String::from_utf8_lossy(&line).trim()).await
            {
                stream.write_all(format!("cmd={reply}\n").as_bytes()).await?;
            }
        }
    }

    async fn execute_command(&self, rank: Rank, line: &str) -> Option<String> {
        let context = &*self.context;
        Some(match get_field(line, "cmd") {
            "init" if get_field(line, "pmi_version") == "1" => {
                context.record_connection(rank);
                context.admit_rank(rank).await;
                self.record_mpich_segments();
                "response_to_init rc=0 pmi_version=1 pmi_subversion=1".to_owned()
            }
            "get_maxes" => format!("maxes rc=0 {LIMITS}"),
            "get_appnum" => format_appnum_reply(context, rank),
            "get_my_kvsname" => format!("my_kvsname rc=0 kvsname={}", context.namespace),
            "get_universe_size" => format!("universe_size rc=0 size={}", context.layout.rank_count),
            "put" => {
                self.put_value(get_field(line, "key"), get_last_field(line, "value"));
                "put_result rc=0 msg=success".to_owned()
            }
            "get" => match self.store.lock().unwrap().values.get(get_field(line, "key")) {
                Some(value) => format!("get_result rc=0 msg=success value={value}"),
                None => "get_result rc=-1 msg=key_not_found value=unknown".to_owned(),
            },
            command if command == "barrier_in" || line == AGENT_BARRIER_REQUEST.trim() => {
                self.run_barrier(command != "barrier_in").await;
                "barrier_out rc=0".to_owned()
            }
            "finalize" => "finalize_ack rc=0".to_owned(),
            "abort" => {
                report_abort_request(context, rank, line);
                return None;
            }
            _ => {
                let description = format!(
                    "sent the unsupported PMI request {line:?}; respare serves PMI-1 without \
                     MPI_Comm_spawn and the name service"
                );
                context.report_error(rank, description);
                return None;
            }
        })
    }

    /// Records the segments of MPICH 5, whose names derive from the namespace.
    fn record_mpich_segments(&self) {
        let world_id = hash_namespace(&self.context.namespace);
        let worker_index = self.context.exchange.get_worker_index();
        for prefix in ["mpich_shm", "mpich_vci"] {
            self.record_segment(&format!("{prefix}_{world_id:x}_{worker_index}"));
        }
    }

    fn record_segment(&self, name: &str) {
        if let Err(error) = record_segment(&self.context.directory, name) {
            tracing::warn!("cannot record the shared memory segment {name}: {error}");
        }
    }

    fn put_value(&self, key: &str, value: &str) {
        if let Some(name) = parse_segment_name(value) {
            self.record_segment(&name);
        }
        let mut store = self.store.lock().unwrap();
        store.unshared_puts.extend([key, " ", value, "\n"]);
        store.values.insert(key.to_owned(), value.to_owned());
    }

    /// Waits for all ranks of the job and makes their puts visible.
    async fn run_barrier(&self, is_agent_request: bool) {
        let take_puts =
            || std::mem::take(&mut self.store.lock().unwrap().unshared_puts).into_bytes();
        let store_puts = |puts: &[u8]| {
            let puts = String::from_utf8_lossy(puts);
            let pairs = puts.lines().filter_map(|line| line.split_once(' '));
            let mut store = self.store.lock().unwrap();
            store.values.extend(pairs.map(|(key, value)| (key.to_owned(), value.to_owned())));
        };
        self.barrier.wait_for_ranks(is_agent_request, take_puts, store_puts).await;
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn fields_survive_formatting(key in "[^ ]*", value in ".*") {
            let line = format!("cmd=put kvsname=job key={key} value={value}");
            prop_assert_eq!(get_field(&line, "cmd"), "put");
            prop_assert_eq!(get_field(&line, "key"), key);
            prop_assert_eq!(get_last_field(&line, "value"), value);
        }

        /// The agent later removes the named file from /dev/shm.
        #[test]
        fn a_segment_name_is_one_component(path in r"(/dev/shm/|mpich_|\.\.|/|\x00|.){0,6}", tail in ".?") {
            if let Some(name) = parse_segment_name(&(hex::encode(path) + &tail)) {
                prop_assert!(name.starts_with("mpich_") && !name.contains(['/', '\0']));
            }
        }
    }
}
