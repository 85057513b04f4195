//! The process that hosts libpmix for one node and one generation.

use std::collections::VecDeque;
use std::convert::Infallible;
use std::io;
use std::net::SocketAddr;
use std::os::fd::AsFd;
use std::sync::Mutex;

use respare_net::frame::{read_chunked, write_chunked};
use respare_types::Rank;
use tokio::net::{TcpListener, TcpStream, UnixStream};
use tokio::sync::mpsc;

use super::library::{Attribute, Library, Upcall};
use super::{Notification, SERVER_NAMESPACE, Setup, SetupResult};
use crate::applications::find_application_index;
use crate::context::is_disconnection;

/// Serves the agent on standard input until the agent closes it, then exits the process.
pub fn run_pmix_server() -> ! {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_io().build();
    let Err(error) = runtime.and_then(|runtime| runtime.block_on(serve_agent()));
    let is_closed = is_disconnection(&error);
    if !is_closed {
        eprintln!("respare: the PMIx server failed: {error}");
    }
    std::process::exit(i32::from(!is_closed))
}

async fn serve_agent() -> io::Result<Infallible> {
    let mut stream = UnixStream::from_std(io::stdin().as_fd().try_clone_to_owned()?.into())?;
    let listener = TcpListener::from_std(io::stdout().as_fd().try_clone_to_owned()?.into())?;
    rustix::stdio::dup2_stdout(io::stderr())?;
    let setup: Setup = read_chunked(&mut stream).await?;
    // A rank blocks in each of its upcalls, so the queue holds a few entries per rank at most.
    let (upcall_sender, mut upcalls) = mpsc::unbounded_channel();
    let result = start_library(&setup, upcall_sender);
    write_chunked::<SetupResult>(&mut stream, &result.clone().map(drop)).await?;
    let Ok(library_address) = result else { return Err(io::ErrorKind::UnexpectedEof.into()) };
    let (mut reader, mut writer) = stream.split();
    let open_fences = Mutex::new(VecDeque::new());
    let forward_upcalls = async {
        while let Some(upcall) = upcalls.recv().await {
            let notification = match upcall {
                Upcall::Connected { rank } => Notification::Connected(Rank(rank)),
                Upcall::Abort { rank, error_code, message } => {
                    Notification::Abort { rank: Rank(rank), error_code, message }
                }
                Upcall::Fence { data, completion } => {
                    open_fences.lock().unwrap().push_back(completion);
                    Notification::Fence(data)
                }
            };
            write_chunked(&mut writer, &notification).await?;
        }
        Err(io::ErrorKind::UnexpectedEof.into())
    };
    let complete_fences = async {
        loop {
            let data: Vec<u8> = read_chunked(&mut reader).await?;
            let completion = open_fences.lock().unwrap().pop_front();
            completion.expect("the agent answers each fence once").complete_fence(data);
        }
    };
    tokio::select! {
        result = forward_upcalls => result,
        result = complete_fences => result,
        result = relay_connections(listener, library_address) => result,
    }
}

async fn relay_connections(listener: TcpListener, address: SocketAddr) -> io::Result<Infallible> {
    loop {
        let (mut rank_stream, _) = listener.accept().await?;
        let mut library_stream = TcpStream::connect(address).await?;
        rank_stream.set_nodelay(true)?;
        library_stream.set_nodelay(true)?;
        // After an error both streams close, which the rank and libpmix handle.
        tokio::spawn(async move {
            tokio::io::copy_bidirectional(&mut rank_stream, &mut library_stream).await
        });
    }
}

/// Returns the name under which MPI knows a node. It depends on the worker index alone, so the
/// grouping of ranks is the same in every generation, also for nodes that share a host.
pub(super) fn get_node_name(worker_index: u32) -> String {
    format!("worker{worker_index}")
}

fn join_values(values: impl Iterator<Item = impl ToString>, separator: &str) -> String {
    values.map(|value| value.to_string()).collect::<Vec<_>>().join(separator)
}

/// libpmix derives nothing from the maps once any rank is described, so this gives the location too.
fn describe_rank(setup: &Setup, rank: u32) -> (&'static str, Attribute) {
    use Attribute::{Rank, Text, U16, U32};
    let worker_index = setup.layout.get_worker_index(respare_types::Rank(rank));
    let local_rank = (rank - setup.layout.get_worker_ranks(worker_index).start) as u16;
    let mut attributes = vec![
        ("pmix.rank", Rank(rank)),
        ("pmix.appnum", U32(find_application_index(&setup.application_ends, rank) as u32)),
        ("pmix.hname", Text(get_node_name(worker_index))),
        ("pmix.nodeid", U32(worker_index)),
        ("pmix.lrank", U16(local_rank)),
        ("pmix.nrank", U16(local_rank)),
    ];
    if worker_index == setup.worker_index
        && let Some(locality) = setup.rank_localities.get_locality(respare_types::Rank(rank))
    {
        attributes.push(("pmix.locstr", Text(locality.to_owned())));
    }
    ("pmix.pdata", Attribute::Array(attributes))
}

/// Returns the address on which libpmix listens.
fn start_library(
    setup: &Setup,
    upcalls: mpsc::UnboundedSender<Upcall>,
) -> Result<SocketAddr, String> {
    use Attribute::{Rank, Text, U32};
    let Setup { layout, worker_index, namespace, .. } = setup;
    let directory = setup.directory.to_string_lossy().into_owned();
    let library = Library::load(&setup.library)?;
    library.initialize_server(
        upcalls,
        &[
            ("pmix.srv.nspace", Text(SERVER_NAMESPACE.to_owned())),
            ("pmix.srv.rank", Rank(0)),
            ("pmix.srvr.tmpdir", Text(directory.clone())),
            ("pmix.sys.tmpdir", Text(directory.clone())),
            ("pmix.hname", Text(get_node_name(*worker_index))),
        ],
    )?;
    let workers = 0..layout.get_worker_count();
    let local_ranks = layout.get_worker_ranks(*worker_index);
    let format_ranks = |worker_index| join_values(layout.get_worker_ranks(worker_index), ",");
    // libpmix derives the node, the local rank and the node rank of each rank from the two maps.
    let mut attributes = vec![
        ("pmix.jobid", Text(namespace.clone())),
        ("pmix.univ.size", U32(layout.rank_count)),
        ("pmix.job.size", U32(layout.rank_count)),
        ("pmix.max.size", U32(layout.rank_count)),
        ("pmix.job.napps", U32(setup.application_ends.len().max(1) as u32)),
        ("pmix.num.nodes", U32(workers.end)),
        (
            "pmix.nmap",
            library.generate_node_map(&join_values(workers.clone().map(get_node_name), ","))?,
        ),
        ("pmix.pmap", library.generate_rank_map(&join_values(workers.map(format_ranks), ";"))?),
        ("pmix.local.size", U32(local_ranks.len() as u32)),
        ("pmix.lpeers", Text(format_ranks(*worker_index))),
        ("pmix.lldr", Rank(local_ranks.start)),
        ("pmix.tmpdir", Text(directory.clone())),
        ("pmix.nsdir", Text(directory)),
        ("pmix.tdir.rmclean", Attribute::Bool(true)),
    ];
    let has_one_application = setup.application_ends.len() <= 1;
    if has_one_application {
        attributes.push(("pmix.appnum", U32(0)));
    }
    let is_bound =
        setup.rank_localities.get_locality(respare_types::Rank(local_ranks.start)).is_some();
    if is_bound || !has_one_application {
        attributes.extend((0..layout.rank_count).map(|rank| describe_rank(setup, rank)));
    }
    library.register_namespace(namespace, local_ranks.len(), &attributes)?;
    local_ranks.clone().try_for_each(|rank| library.register_client(namespace, rank))?;
    library.get_address(namespace, local_ranks.start)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// With several applications every rank is described, which is the largest registration.
    #[test]
    fn libpmix_accepts_a_job_of_32768_ranks() {
        let directory = tempfile::tempdir().unwrap();
        let layout = crate::scaling_tests::create_layout(1024);
        let setup = Setup {
            library: "libpmix.so.2".into(),
            namespace: "respare-1@0".into(),
            directory: directory.path().into(),
            layout,
            application_ends: vec![layout.rank_count / 2, layout.rank_count],
            worker_index: layout.get_worker_count() - 1,
            rank_localities: Default::default(),
        };
        let (sender, _upcalls) = mpsc::unbounded_channel();
        assert!(start_library(&setup, sender).unwrap().ip().is_loopback());
    }
}
