//! Notices the network ports of this host that lose their link. MPI may use any of them.

use std::collections::BTreeSet;
use std::path::Path;
use std::sync::Mutex;
use std::time::Duration;
use std::{fs, io};

use respare_protocol::Input;

use crate::inbox::{Inbox, Received};

/// Shorter than the time for which the coordinator collects the failures of ranks.
const POLL_INTERVAL: Duration = Duration::from_millis(200);
const RDMA_DEVICES_DIRECTORY: &str = "/sys/class/infiniband";

/// The ports that this process has seen up. A later incarnation misses them too.
static KNOWN_PORTS: Mutex<BTreeSet<String>> = Mutex::new(BTreeSet::new());

/// Delivers every change of the lost ports.
pub(crate) async fn watch_ports(inbox: Inbox) {
    let mut reported_ports = Vec::new();
    // The kernel holds a lock for the list of interfaces, which a driver can keep for seconds.
    while let Ok(result) = tokio::task::spawn_blocking(list_lost_ports).await {
        match result {
            Ok(ports) if ports != reported_ports => {
                reported_ports.clone_from(&ports);
                inbox.deliver_input(Received::Input(Input::PortsLost(ports)));
            }
            Ok(_) => {}
            Err(error) => tracing::debug!("cannot list the network interfaces: {error}"),
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}

fn list_lost_ports() -> io::Result<Vec<String>> {
    let interfaces = if_addrs::get_if_addrs()?.into_iter();
    let interfaces =
        interfaces.filter(|interface| interface.is_oper_up() && !interface.is_link_local());
    let mut active_ports = list_active_rdma_ports(Path::new(RDMA_DEVICES_DIRECTORY));
    active_ports.extend(interfaces.map(|interface| interface.name));
    let mut known_ports = KNOWN_PORTS.lock().expect("no holder panics");
    known_ports.extend(active_ports.iter().cloned());
    Ok(known_ports.difference(&active_ports).cloned().collect())
}

/// Returns `DEVICE:PORT` for each active port. A host without RDMA lacks `devices_directory`.
fn list_active_rdma_ports(devices_directory: &Path) -> BTreeSet<String> {
    let list_entries = |path: &Path| fs::read_dir(path).into_iter().flatten().flatten();
    let mut names = BTreeSet::new();
    for device in list_entries(devices_directory) {
        for port in list_entries(&device.path().join("ports")) {
            if fs::read_to_string(port.path().join("state"))
                .is_ok_and(|state| state.contains("ACTIVE"))
            {
                names.insert(format!(
                    "{}:{}",
                    device.file_name().display(),
                    port.file_name().display()
                ));
            }
        }
    }
    names
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_active_rdma_ports_are_listed() {
        let directory = tempfile::tempdir().unwrap();
        for (number, state) in [(1, "4: ACTIVE\n"), (2, "1: DOWN\n"), (3, "2: INIT\n")] {
            let port = directory.path().join(format!("mlx5_0/ports/{number}"));
            fs::create_dir_all(&port).unwrap();
            fs::write(port.join("state"), state).unwrap();
        }
        assert_eq!(list_active_rdma_ports(directory.path()), ["mlx5_0:1".to_owned()].into());
    }
}
