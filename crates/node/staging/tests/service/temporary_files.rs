//! The job's calls on files in temporary directories.

use std::io::Read;
use std::sync::Arc;
use std::time::Duration;

use respare_rank_ipc::Lease;

use crate::Node;

#[test]
fn removal_waits_while_the_lease_has_expired() {
    let (mut node, file) = (Node::start(), tempfile::NamedTempFile::new().unwrap());
    let lease = Arc::<Lease>::default();
    lease.renew_for(Duration::ZERO);
    node.service.set_lease(lease.clone());
    let script = format!(
        "rm {0} & for index in $(seq 20); do cat input; done; test -e {0}; echo $? >&2; wait",
        file.path().display()
    );
    let (mut rank, mut status) = (node.launch_rank(0, true, &script), [0]);
    rank.stderr.as_mut().unwrap().read_exact(&mut status).unwrap();
    assert_eq!(&status, b"0");
    lease.renew_for(Duration::MAX);
    assert!(rank.wait().unwrap().success());
    assert!(!file.path().exists());
}
