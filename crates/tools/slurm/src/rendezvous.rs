//! Gives the agents of one launch a fresh secret and common seeds, through the output directory.
//!
//! Agents listen on ports that the kernel chooses, so jobs that share a host cannot collide. Each
//! value is a file that the first agent to arrive creates exclusively.

use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use respare_net::Secret;

use crate::shared_file::{get_slurm_directory, propose_value, read_value};

const SEED_COUNT: u32 = 3;
const CHECK_TIMEOUT: Duration = Duration::from_secs(30);
const POLL_INTERVAL: Duration = Duration::from_millis(50);

#[derive(Clone)]
pub struct Rendezvous {
    directory: PathBuf,
    seed_count: u32,
}

impl Rendezvous {
    /// `launch_name` is equal for the agents of one launch, and for no others.
    pub fn open(
        output_directory: &Path,
        launch_name: &str,
        agent_count: u32,
    ) -> anyhow::Result<Self> {
        let directory = get_slurm_directory(output_directory).join(launch_name);
        std::fs::create_dir_all(&directory)
            .with_context(|| format!("cannot create {}", directory.display()))?;
        Ok(Self { directory, seed_count: agent_count.min(SEED_COUNT) })
    }

    pub fn agree_on_secret(&self) -> anyhow::Result<Vec<u8>> {
        Ok(self.propose_value("secret", &Secret::generate_text())?.into_bytes())
    }

    /// Offers `address` as a seed, and waits for the others.
    pub fn agree_on_seeds(
        &self,
        address: SocketAddr,
        timeout: Duration,
    ) -> anyhow::Result<Vec<SocketAddr>> {
        let deadline = Instant::now() + timeout;
        let mut seeds = Vec::new();
        for index in 0..self.seed_count {
            let name = format!("seed-{index}");
            let seed = match seeds.contains(&address) {
                true => self.wait_for_value(&name, deadline)?,
                false => self.propose_value(&name, &address.to_string())?,
            };
            seeds.push(
                seed.parse().with_context(|| format!("{name} is {seed:?}; expected an address"))?,
            );
        }
        Ok(seeds)
    }

    /// Gives all agents the refusal that `check` returns on one of them. They start without it if
    /// that agent does not answer.
    pub fn share_refusal(
        &self,
        check: Option<impl FnOnce() -> Option<String>>,
    ) -> anyhow::Result<()> {
        let refusal = match check {
            Some(check) => self.propose_value("refusal", &check().unwrap_or_default())?,
            None => {
                self.wait_for_value("refusal", Instant::now() + CHECK_TIMEOUT).unwrap_or_default()
            }
        };
        ensure!(refusal.is_empty(), refusal);
        Ok(())
    }

    /// Stores `value` unless `name` has one, and returns the stored value.
    pub fn propose_value(&self, name: &str, value: &str) -> anyhow::Result<String> {
        propose_value(&self.directory.join(name), value)
    }

    /// Returns the values whose names start with `prefix`, once there are `count`, or at `deadline`.
    pub fn collect_values(
        &self,
        prefix: &str,
        count: usize,
        deadline: Instant,
    ) -> anyhow::Result<Vec<String>> {
        let collect = || loop {
            let entries = std::fs::read_dir(&self.directory)?.flatten();
            let entries = entries.filter(|entry| {
                entry.file_name().as_encoded_bytes().starts_with(prefix.as_bytes())
            });
            let paths = Vec::from_iter(entries.map(|entry| entry.path()));
            if paths.len() >= count || Instant::now() >= deadline {
                return paths.iter().map(std::fs::read_to_string).collect::<std::io::Result<_>>();
            }
            std::thread::sleep(POLL_INTERVAL);
        };
        collect().with_context(|| format!("cannot read {}", self.directory.display()))
    }

    pub fn wait_for_value(&self, name: &str, deadline: Instant) -> anyhow::Result<String> {
        loop {
            if let Ok(value) = read_value(&self.directory.join(name)) {
                return Ok(value);
            }
            ensure!(
                Instant::now() < deadline,
                "the other agents of this step did not appear in {} within --unrecoverable-timeout; \
                 choose an --output-directory on a file system that all nodes share, or pass --seeds \
                 and --secret-file",
                self.directory.display()
            );
            std::thread::sleep(POLL_INTERVAL);
        }
    }
}
