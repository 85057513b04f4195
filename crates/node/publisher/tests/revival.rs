//! A job that one host has taken for killed, and that continues on others.

use respare_publisher::claim::has_job_ended;
use respare_publisher::liveness::{JobLock, release_killed_job, revive_released_job};
use respare_publisher::{claim_output_directory, has_staged_output, mark_job_finished};
use respare_types::JobId;
use respare_types::event::Outcome;

#[test]
fn only_a_released_job_is_revived() {
    let directory = tempfile::tempdir().unwrap();
    let (path, job) = (directory.path(), JobId(1));
    let get_state = || (has_job_ended(path, job), has_staged_output(path, job));
    drop(JobLock::acquire(path, job, 1).unwrap());
    claim_output_directory(path, job, true).unwrap();
    release_killed_job(path, std::time::Duration::from_secs(10)).unwrap();
    assert_eq!(get_state(), (true, false));
    revive_released_job(path, job).unwrap();
    assert_eq!(get_state(), (false, true));

    mark_job_finished(path, job, &Outcome::Failed("rank 0 crashed".into())).unwrap();
    revive_released_job(path, job).unwrap();
    assert_eq!(get_state(), (true, false));
}
