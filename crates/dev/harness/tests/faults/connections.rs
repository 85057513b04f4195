//! Bad connections to the ports of a running job. None of them may disturb it.

use std::io::{ErrorKind, Read, Write};
use std::net::{SocketAddr, TcpStream};

use anyhow::{Result, ensure};
use rand::prelude::*;
use respare_agent::admin::AdminRequest;
use respare_driver::{Cluster, Rank};
use respare_harness::frames::create_raw_frame;
use respare_harness::{Scenario, TIMEOUT};
use respare_net::{ConnectError, Dialer, PROTOCOL_VERSION, Secret, Service};
use respare_types::{JobId, Peer};
use tokio::runtime::Runtime;

use crate::create_setup;

/// A job whose secret the test knows.
struct KnownJob {
    scenario: Scenario,
    cluster: Cluster,
    secret: Secret,
    runtime: Runtime,
    _secret_file: tempfile::NamedTempFile,
}

impl KnownJob {
    fn start() -> Result<Self> {
        let (secret_file, text) = (tempfile::NamedTempFile::new()?, Secret::generate_text());
        std::fs::write(&secret_file, &text)?;
        let arguments =
            ["--node-count", "8", "--secret-file", &secret_file.path().to_string_lossy()];
        let (scenario, cluster) = create_setup().with_agents(&arguments).start_and_save()?;
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        let secret = Secret::from_bytes(text.as_bytes());
        Ok(Self { scenario, cluster, secret, runtime, _secret_file: secret_file })
    }

    fn list_addresses(&self) -> Vec<SocketAddr> {
        self.cluster.nodes.values().filter_map(|node| node.address).collect()
    }

    /// Returns a dialer that claims an unused port on the job's own loopback address.
    fn create_dialer(&self, secret: &Secret) -> Dialer {
        Dialer::new(secret.clone(), SocketAddr::new(self.list_addresses()[0].ip(), 1))
    }

    fn identify_agent(&self, address: SocketAddr) -> Result<Peer> {
        let dialer = self.create_dialer(&self.secret);
        let (_, incarnation) =
            self.runtime.block_on(dialer.connect_address(address, Service::Admin))?;
        Ok(Peer { incarnation, address })
    }

    /// Requires that the job noticed no failure, and still recovers from a real one.
    fn finish(mut self) -> Result<()> {
        self.scenario.wait_for_new_epoch()?;
        assert_eq!(self.scenario.count_events(is_event!(NodeFenced))?, 0);
        assert_eq!(self.scenario.count_events(is_event!(RecoveryStarted))?, 0);
        assert_eq!(self.scenario.read_cluster()?.nodes.len(), 8);
        self.scenario.kill_nodes(&self.cluster.list_workers(0)[1..2])?;
        self.scenario.wait_for_event(is_event!(RecoveryCompleted))?;
        self.scenario.finish().map(drop)
    }
}

/// Reads until the agent closes `stream`, and returns what it sent.
fn read_until_closed(mut stream: TcpStream) -> Result<Vec<u8>> {
    stream.set_read_timeout(Some(TIMEOUT))?;
    let mut bytes = Vec::new();
    let error = stream.read_to_end(&mut bytes).err();
    let is_closed = error.is_none_or(|error| error.kind() == ErrorKind::ConnectionReset);
    ensure!(is_closed, "the agent kept the connection open");
    Ok(bytes)
}

#[test]
fn another_secret_job_or_version_is_refused() -> Result<()> {
    let job = KnownJob::start()?;
    for address in job.list_addresses() {
        let peer = job.identify_agent(address)?;
        let stranger = job.create_dialer(&Secret::from_bytes(Secret::generate_text().as_bytes()));
        let result = job.runtime.block_on(stranger.connect(peer, Service::Control));
        assert!(matches!(result, Err(ConnectError::WrongSecret)), "{result:?}");

        let other_job = job.create_dialer(&job.secret);
        other_job.set_job(JobId(1));
        let result = job.runtime.block_on(other_job.connect(peer, Service::Control));
        assert!(matches!(result, Err(ConnectError::WrongJob)), "{result:?}");

        // The agent's own greeting, with the next version, gets no answer.
        let mut stream = TcpStream::connect(address)?;
        let mut greeting = [0; 28];
        stream.read_exact(&mut greeting)?;
        assert_eq!(greeting[8..12], PROTOCOL_VERSION.to_le_bytes());
        greeting[8..12].copy_from_slice(&(PROTOCOL_VERSION + 1).to_le_bytes());
        stream.write_all(&[&greeting[..], &[0; 128]].concat())?;
        assert_eq!(read_until_closed(stream)?, b"");
    }
    job.finish()
}

#[test]
fn idle_and_garbled_connections_are_closed() -> Result<()> {
    let mut job = KnownJob::start()?;
    let mut random = StdRng::seed_from_u64(0);
    let mut streams = Vec::new();
    for address in job.list_addresses() {
        for length in (0..80).map(|index| index % 2 * index * 5) {
            let mut stream = TcpStream::connect(address)?;
            stream.write_all(&(0..length).map(|_| random.random()).collect::<Vec<u8>>())?;
            streams.push(stream);
        }
    }
    job.scenario.wait_for_new_epoch()?;
    streams.into_iter().try_for_each(|stream| read_until_closed(stream).map(drop))?;
    job.finish()
}

/// Returns an oversized, truncated or well-delimited frame of random content.
fn create_bad_frame(random: &mut StdRng, service: Service) -> Vec<u8> {
    // Small bytes are valid enum tags and lengths, so they get further into a decoder.
    let limit = *[2, 8, 255].choose(random).expect("the list is not empty");
    let max_length = *[0, 2, 32, 200, 200, 200].choose(random).expect("the list is not empty");
    let mut body: Vec<u8> =
        (0..random.random_range(0..=max_length)).map(|_| random.random_range(0..=limit)).collect();
    // A valid request would stop or signal the job, or drain a node.
    if service == Service::Admin
        && matches!(postcard::take_from_bytes::<AdminRequest>(&body), Ok((_, [])))
    {
        body.push(0);
    }
    let mut frame = create_raw_frame(&body);
    if let Some(length) = [u32::MAX, 60 << 20].get(random.random_range(0..8)) {
        frame[..8].copy_from_slice([*length, !length].map(u32::to_le_bytes).as_flattened());
    }
    frame
}

#[test]
fn malformed_frames_after_the_handshake_are_harmless() -> Result<()> {
    let job = KnownJob::start()?;
    let mut random = StdRng::seed_from_u64(0);
    let dialer = job.create_dialer(&job.secret);
    let generation = respare_types::Generation(0);
    let services = [
        Service::Control,
        Service::Admin,
        Service::SpeedProbe,
        Service::Transfer,
        Service::Rank { generation, source: Rank(u32::MAX), destination: Rank(1) },
        Service::Rank { generation, source: Rank(0), destination: Rank(u32::MAX) },
        Service::Worker { generation, source_worker_index: u32::MAX },
    ];
    let mut open_streams = Vec::new();
    for address in job.list_addresses() {
        let peer = job.identify_agent(address)?;
        for (index, service) in services.iter().cycle().take(600).enumerate() {
            let mut stream = job.runtime.block_on(dialer.connect(peer, *service))?.into_std()?;
            // The agent may close the connection first.
            let _ = stream.write_all(&create_bad_frame(&mut random, *service));
            if index < 30 {
                open_streams.push(stream);
            }
        }
    }
    job.finish()
}
