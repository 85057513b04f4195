//! Loopback, or one network namespace per node with rate-limited links to a bridge.
//!
//! The namespaces have no names and no route to the host, and vanish with the process.

use std::fs::File;
use std::net::{Ipv4Addr, TcpListener, TcpStream};
use std::os::fd::AsFd;
use std::process::Command;
use std::thread;

use bytesize::ByteSize;
use rustix::thread::{UnshareFlags, move_into_link_name_space, unshare_unsafe};

/// The node whose link `--slow-link-rate` limits.
const SLOW_NODE: usize = 1;
/// The time for which a full queue delays a packet.
const QUEUE_MILLISECONDS: u64 = 20;

#[derive(clap::Args)]
pub struct NetworkOptions {
    /// Bytes per second of each node's link, in each direction. Needs root, `ip` and `tc`.
    #[arg(long)]
    link_rate: Option<ByteSize>,
    /// The rate of the second worker's link.
    #[arg(long, requires = "link_rate")]
    slow_link_rate: Option<ByteSize>,
    /// Makes the nodes' queues ignore socket priorities.
    #[arg(long, requires = "link_rate")]
    fifo: bool,
}

pub struct Network {
    /// Empty for loopback.
    namespaces: Vec<File>,
}

fn enter_new_namespace() -> File {
    // SAFETY: the file descriptor table stays shared.
    unsafe { unshare_unsafe(UnshareFlags::NEWNET) }.expect("--link-rate needs CAP_SYS_ADMIN");
    File::open("/proc/thread-self/ns/net").unwrap()
}

fn run_command(line: &str) {
    let mut words = line.split(' ');
    let status = Command::new(words.next().unwrap()).args(words).status();
    assert!(status.is_ok_and(|status| status.success()), "`{line}` failed");
}

fn limit_rate(device: &str, rate: ByteSize) {
    let limits = format!("rate {}bps burst 512k latency {QUEUE_MILLISECONDS}ms", rate.0);
    run_command(&format!("tc qdisc add dev {device} root handle 1: tbf {limits}"));
}

fn get_link_address(node: usize) -> Ipv4Addr {
    Ipv4Addr::from_bits(Ipv4Addr::new(10, 0, 0, 1).to_bits() + node as u32)
}

impl Network {
    /// Must be called on the main thread, which moves to the namespace of the bridge.
    pub fn create(options: &NetworkOptions, node_count: usize) -> Self {
        let Some(link_rate) = options.link_rate else { return Self { namespaces: Vec::new() } };
        enter_new_namespace();
        run_command("ip link add bridge0 mtu 9000 up type bridge");
        let create_node = |node: usize| {
            let rate = options.slow_link_rate.filter(|_| node == SLOW_NODE).unwrap_or(link_rate);
            let configure_namespace = || {
                let namespace = enter_new_namespace();
                let peer = format!("peer name port{node} mtu 9000 netns {}", std::process::id());
                run_command(&format!("ip link add eth0 mtu 9000 type veth {peer}"));
                run_command(&format!("ip address add {}/16 dev eth0", get_link_address(node)));
                run_command("ip link set eth0 up");
                limit_rate("eth0", rate);
                if !options.fifo {
                    run_command("tc qdisc add dev eth0 parent 1:1 pfifo_fast");
                }
                namespace
            };
            let namespace = thread::scope(|scope| scope.spawn(configure_namespace).join().unwrap());
            run_command(&format!("ip link set port{node} master bridge0 up"));
            limit_rate(&format!("port{node}"), rate);
            namespace
        };
        Self { namespaces: (0..node_count).map(create_node).collect() }
    }

    /// Calls `run` in the namespace of `node`, which the sockets and threads that it creates keep.
    pub fn run_on_node<T: Send>(&self, node: usize, run: impl FnOnce() -> T + Send) -> T {
        let run_in_namespace = || {
            if let Some(namespace) = self.namespaces.get(node) {
                move_into_link_name_space(namespace.as_fd(), None).unwrap();
            }
            run()
        };
        thread::scope(|scope| scope.spawn(run_in_namespace).join().unwrap())
    }

    pub fn bind_listener(&self, node: usize) -> TcpListener {
        let address =
            self.namespaces.get(node).map_or(Ipv4Addr::LOCALHOST, |_| get_link_address(node));
        self.run_on_node(node, || respare_net::bind_listener((address, 0).into()).unwrap())
    }

    /// Returns the ends of a new connection at `client` and at `server`.
    pub fn connect_nodes(&self, client: usize, server: usize) -> (TcpStream, TcpStream) {
        let listener = self.bind_listener(server);
        let address = listener.local_addr().unwrap();
        let client = self.run_on_node(client, || TcpStream::connect(address).unwrap());
        let (server, _) = listener.accept().unwrap();
        [&client, &server].iter().for_each(|socket| socket.set_nodelay(true).unwrap());
        (client, server)
    }
}
