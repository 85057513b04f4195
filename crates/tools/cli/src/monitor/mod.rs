//! The commands for a running job: `status`, `tail`, `checkpoint`, `metrics`, `drain` and `stop`.

mod checkpoint;
mod connection;
mod followed_file;
mod http_server;
mod metrics;
mod status;
mod tail;

use std::collections::BTreeMap;
use std::io::IsTerminal;
use std::net::{Ipv4Addr, SocketAddr, TcpListener};
use std::process::ExitCode;
use std::time::Duration;

use anyhow::{Context, bail, ensure};
use respare_agent::admin::AdminRequest;
use respare_protocol::state::Member;
use respare_types::NodeId;
use respare_types::signal::JobSignal;

use crate::signals::{format_signal, parse_signal};
pub use checkpoint::{CheckpointArguments, request_checkpoint};
pub use connection::NoAnswer;
pub use connection::{JobLocation, JobView};
use metrics::format_metrics;
use status::Status;
pub use tail::{TailArguments, follow_output};

const WATCH_INTERVAL: Duration = Duration::from_secs(1);
/// A node that takes longer is shown without the details of its host.
const HOST_DETAILS_TIMEOUT: Duration = Duration::from_secs(1);
const REQUEST_POLL_INTERVAL: Duration = Duration::from_millis(100);
const CLEAR_SCREEN: &str = "\x1b[H\x1b[2J";

#[derive(clap::Args)]
pub struct StatusArguments {
    #[command(flatten)]
    location: JobLocation,
    /// Print one line of JSON.
    #[arg(long)]
    json: bool,
    /// Print again every second, until the job ends.
    #[arg(long)]
    watch: bool,
}

#[derive(clap::Args)]
pub struct MetricsArguments {
    #[command(flatten)]
    location: JobLocation,
    /// Serve the metrics over HTTP on this HOST:PORT, or this port of loopback [default: print them once].
    #[arg(long, value_name = "ADDRESS")]
    listen: Option<String>,
}

#[derive(clap::Args)]
pub struct DrainArguments {
    /// A node's number in `respare status`, or its host name or IP address, or a list such as
    /// `node[01-04]`. The ranks restart once for all.
    #[arg(value_name = "NODE", required = true)]
    nodes: Vec<String>,
    #[command(flatten)]
    location: JobLocation,
}

#[derive(clap::Args)]
pub struct StopArguments {
    #[command(flatten)]
    location: JobLocation,
    /// Also send this signal to the ranks, such as `USR1` or `TERM`.
    #[arg(long, value_name = "SIGNAL", value_parser = parse_signal)]
    signal: Option<i32>,
}

fn fetch_status(location: &JobLocation) -> anyhow::Result<Status> {
    Ok(Status::from_view(&location.send_request(AdminRequest::Status)?))
}

pub fn print_status(arguments: &StatusArguments) -> anyhow::Result<ExitCode> {
    let mut view = arguments.location.send_request(AdminRequest::Status)?;
    loop {
        let mut status = Status::from_view(&view);
        status.add_hosts(&view.fetch_hosts(HOST_DETAILS_TIMEOUT)?);
        let text = match arguments.json {
            true => serde_json::to_string(&status)?,
            false if arguments.watch && std::io::stdout().is_terminal() => {
                CLEAR_SCREEN.to_owned() + &status.format_tables()
            }
            false => status.format_tables(),
        };
        let exit_code = crate::console::print_result(&text)?;
        if !arguments.watch || exit_code != ExitCode::SUCCESS {
            return Ok(exit_code);
        }
        std::thread::sleep(WATCH_INTERVAL);
        let Some(next_view) = arguments.location.follow_job(&view, AdminRequest::Status)? else {
            crate::console::print_diagnostic(
                "the job has ended; `respare report` shows its events",
            );
            return Ok(ExitCode::SUCCESS);
        };
        view = next_view;
    }
}

pub fn serve_metrics(arguments: &MetricsArguments) -> anyhow::Result<ExitCode> {
    let Some(address) = &arguments.listen else {
        return crate::console::print_result(
            format_metrics(Some(&fetch_status(&arguments.location)?)).trim_end(),
        );
    };
    let address: SocketAddr = match address.trim().parse() {
        Ok(port) => (Ipv4Addr::LOCALHOST, port).into(),
        Err(_) => crate::network::resolve_address("--listen", address, None)?,
    };
    let listener =
        TcpListener::bind(address).with_context(|| format!("cannot listen on {address}"))?;
    crate::console::print_diagnostic(&format!(
        "serving metrics on http://{}/metrics",
        listener.local_addr()?
    ));
    let location = arguments.location.clone();
    http_server::serve_text(listener, metrics::CONTENT_TYPE, move || {
        format_metrics(fetch_status(&location).ok().as_ref())
    })?;
    Ok(ExitCode::SUCCESS)
}

/// Repeats `request` until `is_done`, since the agent that relays it can fail.
fn repeat_request(
    location: &JobLocation,
    view: &JobView,
    request: AdminRequest,
    mut is_done: impl FnMut(&JobView) -> bool,
) -> anyhow::Result<()> {
    // All voters can have changed since the job recorded their addresses.
    while !is_done(&location.follow_job(view, request)?.context("the job has ended")?) {
        std::thread::sleep(REQUEST_POLL_INTERVAL);
    }
    Ok(())
}

pub fn request_stop(
    StopArguments { location, signal }: &StopArguments,
) -> anyhow::Result<ExitCode> {
    let request = signal.map_or(AdminRequest::Stop, |number| {
        let received_at = std::time::UNIX_EPOCH.elapsed().unwrap_or_default();
        AdminRequest::Signal(JobSignal { received_at, ..JobSignal::create_shared(number, true) })
    });
    // An agent's answer precedes the request, and the job can end right after it.
    let view = location.send_request(request)?;
    let saved = view.state.saved;
    ensure!(
        signal.is_some() || !saved.is_some_and(|saved| saved.statistics.lacks_stop_flag),
        "the program continues: it does not use respare's API, so it cannot see the stop flag. If it \
         writes its restart at a signal, use `respare stop --signal SIGNAL`; `--signal TERM` ends a \
         program without a handler"
    );
    let mut next_view = Some(view);
    while let Some(view) = next_view.filter(|view| !request.is_logged(&view.state)) {
        std::thread::sleep(REQUEST_POLL_INTERVAL);
        next_view = location.follow_job(&view, request)?;
    }
    crate::console::print_result(&match signal {
        Some(number) => format!("The ranks are sent {}.", format_signal(*number)),
        None => "The stop flag is set. The program stops only if it tests that flag.".into(),
    })
}

/// Returns whether `name` is the host name of `member`, with or without its DNS domain.
fn is_on_host(member: &Member, name: &str) -> bool {
    let short_name = member.host_name.split('.').next().unwrap_or_default();
    [&*member.host_name, short_name].iter().any(|own_name| own_name.eq_ignore_ascii_case(name))
}

fn find_member<'a>(view: &'a JobView, name: &str) -> anyhow::Result<&'a Member> {
    let state = &view.state;
    let member = match name.parse() {
        Ok(number) => state.find_node(NodeId(number)),
        Err(_) => {
            let members = state.members.values().filter(|member| is_on_host(member, name));
            let mut nodes = Vec::from_iter(members.map(|member| member.node));
            // Hosts in containers can share one name.
            if nodes.len() != 1 {
                nodes = match crate::network::resolve_address("the node", name, Some(0)) {
                    Ok(address) => Some(view.find_host_nodes(address.ip())?)
                        .filter(|it| !it.is_empty())
                        .unwrap_or(nodes),
                    Err(_) if !nodes.is_empty() => nodes,
                    Err(_) => bail!(
                        "{name:?} is neither a node's number nor a host; `respare status` lists the nodes"
                    ),
                };
            }
            ensure!(nodes.len() <= 1, "several nodes run on {name}; give the node's number");
            nodes.first().and_then(|&node| state.find_node(node))
        }
    };
    member
        .with_context(|| format!("the job has no node {name:?}; `respare status` lists its nodes"))
}

pub fn drain_nodes(
    DrainArguments { nodes, location }: &DrainArguments,
) -> anyhow::Result<ExitCode> {
    let view = location.send_request(AdminRequest::Status)?;
    let mut members = BTreeMap::new();
    let names = respare_scheduler::host_list::expand_host_list(&nodes.join(","))?;
    ensure!(!names.is_empty(), "the list of nodes is empty; `respare status` lists the nodes");
    for name in names {
        let member = find_member(&view, &name)?;
        members.insert(member.node, member);
    }
    let mut spares = view.state.get_available_spares().filter(|it| !members.contains_key(&it.node));
    for Member { node, .. } in members.values().filter(|member| member.stripe.is_some()) {
        ensure!(
            view.state.config.layout.parity_count > 0,
            "node {node} cannot be drained with --parity 0"
        );
        ensure!(
            spares.next().is_some(),
            "no spare can replace node {node}; start one with `respare agent` first"
        );
    }
    // A node names its Slurm job only while it is a member.
    let leaving_nodes = Vec::from_iter(members.keys().copied());
    let batch_hosts = view.list_needed_batch_hosts(&leaving_nodes).unwrap_or_else(|error| {
        crate::console::print_diagnostic(&format!(
            "WARNING: cannot tell which host runs the job's batch script, and must stay up: {error:#}"
        ));
        Vec::new()
    });
    let batch_nodes = Vec::from_iter(
        batch_hosts.iter().filter_map(|name| Some(find_member(&view, name).ok()?.node)),
    );
    // A spare that leaves must not become a successor first.
    let mut requests = Vec::from_iter(members.values());
    requests.sort_by_key(|member| member.stripe.is_some());
    for member in requests {
        location.send_request(AdminRequest::Drain(member.node))?;
    }
    members.values().try_for_each(|member| wait_for_drain(location, &view, member))?;
    let lines = members.keys().map(|&node| match batch_nodes.contains(&node) {
        true => format!(
            "Node {node} has left the job, but its host runs the batch script. Slurm ends the job if \
             that host reboots or is set DOWN, so keep it up until a take-over or the job's end."
        ),
        false => format!("Node {node} has left the job and can be serviced."),
    });
    crate::console::print_result(&Vec::from_iter(lines).join("\n"))
}

fn wait_for_drain(location: &JobLocation, view: &JobView, member: &Member) -> anyhow::Result<()> {
    let (node, mut incarnation, stripe) = (member.node, member.peer.incarnation, member.stripe);
    let (mut lacks_spare, mut is_drained) = (false, false);
    repeat_request(location, view, AdminRequest::Drain(node), |JobView { state, .. }| {
        let member = state.find_node(node);
        incarnation = member.map_or(incarnation, |member| member.peer.incarnation);
        is_drained = state.fenced.get(&incarnation) == Some(&true);
        lacks_spare = member.is_some_and(|member| member.is_draining && member.stripe.is_some())
            && state.get_available_spares().next().is_none();
        let is_rebuilt =
            stripe.is_none_or(|stripe| state.stripes[stripe as usize].repair.is_none());
        lacks_spare || member.is_none() && is_rebuilt
    })?;
    ensure!(
        !lacks_spare,
        "no spare is left to replace node {node}; it stays in the job, and is drained when one joins"
    );
    ensure!(
        is_drained,
        "node {node} failed before the job had the request, and can rejoin it; stop its agent before you \
         service it"
    );
    Ok(())
}
