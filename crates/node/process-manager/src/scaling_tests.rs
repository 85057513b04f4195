//! Starts MPI on up to 1,024 workers of 32 ranks. Worker 0, the busiest, has a real process manager
//! with simulated ranks; the others only exchange what theirs would. `--nocapture` prints the loads.

use std::process::Command;

use futures::future::join_all;
use respare_net::exchange::{Exchange, Traffic};
use respare_net::{Endpoint, Secret};
use respare_types::{Generation, JobId, Layout, Rank};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader};
use tokio::net::UnixStream;
use tokio::task::JoinSet;

use crate::fence::exchange_hosts;
use crate::{MpiKind, MpiSettings, ProcessManager, ProcessManagerConfig};

pub(crate) fn create_layout(worker_count: u32) -> Layout {
    Layout {
        rank_count: 32 * worker_count,
        ranks_per_node: 32,
        rank_groups: Default::default(),
        stripe_width: 64,
        parity_count: 2,
        extra_row_count: 0,
        spare_count: 0,
    }
}

async fn send_request(stream: &mut BufReader<UnixStream>, request: &str) -> String {
    stream.write_all(format!("cmd={request}\n").as_bytes()).await.unwrap();
    let mut reply = String::new();
    stream.read_line(&mut reply).await.unwrap();
    assert!(reply.contains(" rc=0"), "{request}: {reply}");
    reply
}

/// Publishes an address, and reads this rank's share of all of them, as MPICH does.
async fn run_rank(socket: std::os::unix::net::UnixStream, rank: u32, layout: Layout) {
    socket.set_nonblocking(true).unwrap();
    let stream = &mut BufReader::new(UnixStream::from_std(socket).unwrap());
    send_request(stream, "init pmi_version=1").await;
    let mapping = send_request(stream, "get key=PMI_process_mapping").await;
    assert!(mapping.ends_with(&format!("(vector,(0,{},32))\n", layout.get_worker_count())));
    send_request(stream, &format!("put key=r{rank:05} value={rank:04x}")).await;
    send_request(stream, "barrier_in").await;
    for peer in (rank..layout.rank_count).step_by(layout.ranks_per_node as usize) {
        let reply = send_request(stream, &format!("get key=r{peer:05}")).await;
        assert!(reply.ends_with(&format!(" value={peer:04x}\n")), "{reply}");
    }
}

async fn run_first_worker(exchange: &Exchange, layout: Layout) {
    let parent = tempfile::tempdir().unwrap();
    let config = ProcessManagerConfig {
        failure_timeout: std::time::Duration::from_secs(2),
        settings: MpiSettings { kind: MpiKind::Pmi, ..MpiSettings::default() },
        job: JobId(1),
        layout,
        is_oversubscribed: false,
        ram_directory: tempfile::tempdir_in(&parent).unwrap().keep(),
    };
    let manager = ProcessManager::start(config, exchange.clone(), |failure| panic!("{failure:?}"));
    let mut manager = manager.await.unwrap();
    let ranks = layout.get_worker_ranks(0).map(|rank| {
        let socket = manager.configure_rank(Rank(rank), &mut Command::new("rank")).remove(0);
        run_rank(socket.into(), rank, layout)
    });
    join_all(ranks).await;
    manager.verify_world().unwrap();
}

async fn run_other_worker(exchange: &Exchange, layout: Layout) {
    exchange_hosts(exchange, true).await.unwrap();
    let ranks = layout.get_worker_ranks(exchange.get_worker_index());
    let puts = String::from_iter(ranks.map(|rank| format!("r{rank:05} {rank:04x}\n")));
    // The last byte tells `PmiBarrier` that no rank has sent an agent barrier request.
    let data = [puts.as_bytes(), &[0]].concat();
    let results = exchange.allgather("mpi-barrier-0", data).await.unwrap();
    assert_eq!(results.len(), layout.get_worker_count() as usize);
}

/// Returns the most that any worker sends. The workers of earlier calls count as having left the job.
async fn measure_start(worker_count: u32) -> Traffic {
    let bind_endpoint = |_| Endpoint::bind_loopback(Secret::from_bytes(b"scaling test")).unwrap();
    let endpoints = Vec::from_iter((0..worker_count).map(bind_endpoint));
    let workers = Vec::from_iter(endpoints.iter().map(|it| it.get_dialer().get_local_peer()));
    let mut servers = JoinSet::new();
    let exchanges = Vec::from_iter((0..).zip(endpoints).map(|(index, endpoint)| {
        let exchange = Exchange::new(
            endpoint.get_dialer(),
            Generation(0),
            index,
            workers.clone(),
            std::time::Duration::from_secs(2),
        );
        let acceptor = exchange.clone();
        servers.spawn(endpoint.serve(move |accepted| acceptor.accept(accepted)));
        exchange
    }));
    let layout = create_layout(worker_count);
    let others = exchanges[1..].iter().map(|exchange| run_other_worker(exchange, layout));
    tokio::join!(run_first_worker(&exchanges[0], layout), join_all(others));
    servers.shutdown().await;
    exchanges.iter().map(Exchange::get_traffic).max_by_key(|it| it.byte_count).unwrap()
}

#[tokio::test]
async fn the_busiest_worker_is_at_most_linear_up_to_32768_ranks() {
    let limit = getrlimit(Resource::Nofile);
    setrlimit(Resource::Nofile, Rlimit { current: limit.maximum, ..limit }).unwrap();
    let mut loads = Vec::new();
    for worker_count in [128, 256, 512, 1024] {
        let traffic = measure_start(worker_count).await;
        println!("{worker_count:>4} workers: {traffic:?}");
        loads.push((traffic.message_count, traffic.byte_count / u64::from(worker_count)));
    }
    let (first, last) = (loads[0], loads[3]);
    assert!(last.0 == first.0 && last.1 <= first.1 * 11 / 10, "{loads:?}");
}
