//! One job at a time owns an output directory.

use std::{fs, thread};

use respare_publisher::{
    OutputError, check_output_directory, claim_output_directory, mark_job_finished,
};
use respare_types::JobId;
use respare_types::event::Outcome;

#[test]
fn concurrent_claims_give_one_job_one_token() {
    for _ in 0..20 {
        let root = tempfile::tempdir().unwrap();
        let path = &root.path().join("new/output");
        let results: Vec<_> = thread::scope(|scope| {
            let claim = |index: u64| {
                scope.spawn(move || claim_output_directory(path, JobId(index % 2), false))
            };
            (0..8)
                .map(claim)
                .collect::<Vec<_>>()
                .into_iter()
                .map(|thread| thread.join().unwrap())
                .collect()
        });
        let winner = results.iter().position(Result::is_ok).unwrap();
        for (index, result) in results.iter().enumerate() {
            match result {
                Ok(token) => {
                    assert_eq!((index % 2, token), (winner, results[winner].as_ref().unwrap()))
                }
                Err(error) => assert!(
                    index % 2 != winner && matches!(error, OutputError::UnfinishedJob { .. }),
                    "{error}"
                ),
            }
        }
    }
}

#[test]
fn only_a_finished_job_can_be_continued() {
    let root = tempfile::tempdir().unwrap();
    let path = root.path();
    check_output_directory(path, false).unwrap();
    let token = claim_output_directory(path, JobId(1), false).unwrap();
    assert!(matches!(check_output_directory(path, true), Err(OutputError::UnfinishedJob { .. })));
    for _ in 0..2 {
        mark_job_finished(path, JobId(1), &Outcome::Succeeded).unwrap();
    }
    assert!(matches!(
        claim_output_directory(path, JobId(2), false),
        Err(OutputError::FinishedJob { .. })
    ));
    assert_ne!(claim_output_directory(path, JobId(2), true).unwrap(), token);
    assert!(claim_output_directory(path, JobId(3), true).is_err());

    // A node of the first job that wakes late recreates nothing.
    assert_eq!(claim_output_directory(path, JobId(1), false).unwrap(), token);
    assert!(!path.join(format!(".respare/staging-{}", JobId(1))).exists());
}

#[test]
fn output_without_its_hidden_directory_needs_continuation() {
    let root = tempfile::tempdir().unwrap();
    let path = root.path();
    fs::create_dir(path.join("stdout")).unwrap();
    fs::write(path.join("notes"), "not a job's output").unwrap();
    check_output_directory(path, false).unwrap();
    fs::write(path.join("stdout/rank-0.log"), "").unwrap();
    assert!(matches!(
        check_output_directory(path, false),
        Err(OutputError::UnclaimedOutput { .. })
    ));
    check_output_directory(path, true).unwrap();
}

/// The first caller died after its rename of the staging directory, or is still running.
#[test]
fn concurrent_callers_complete_an_interrupted_finish() {
    let outcomes = [Outcome::Succeeded, Outcome::Failed("reason".into())];
    for (index, outcome) in outcomes.iter().cycle().take(200).enumerate() {
        let root = tempfile::tempdir().unwrap();
        let (path, job) = (root.path(), JobId(1));
        claim_output_directory(path, job, false).unwrap();
        let staging = path.join(format!(".respare/staging-{job}"));
        for name in ["generation-0/files/data", "generation-1/files/data", "unpublished/log"] {
            fs::create_dir_all(staging.join(name).parent().unwrap()).unwrap();
            fs::write(staging.join(name), name).unwrap();
        }
        fs::create_dir(path.join("removed-directory")).unwrap();
        fs::create_dir(staging.join("removed")).unwrap();
        std::os::unix::fs::symlink("removed-directory", staging.join("removed/key")).unwrap();
        if index % 4 < 2 {
            let marker = if *outcome == Outcome::Succeeded { "succeeded\n" } else { "failed\n" };
            fs::write(path.join(format!(".respare/finished-{job}")), marker).unwrap();
            fs::rename(&staging, path.join(format!(".respare/retired-{job}"))).unwrap();
        }

        thread::scope(|scope| {
            (0..4).for_each(|_| _ = scope.spawn(|| mark_job_finished(path, job, outcome).unwrap()));
        });
        assert!(!path.join("removed-directory").exists());
        let read_unpublished =
            |name| fs::read_to_string(path.join(".respare/unpublished").join(name)).ok();
        let has_failed = *outcome != Outcome::Succeeded;
        assert_eq!(
            read_unpublished("files/data").as_deref(),
            has_failed.then_some("generation-1/files/data")
        );
        assert_eq!(read_unpublished("log").is_some(), has_failed);
        // The others are the claim and the finished marker.
        assert_eq!(path.join(".respare").read_dir().unwrap().count(), 2 + usize::from(has_failed));
    }
}

#[test]
fn second_mount_of_a_file_system_that_is_not_known_to_be_coherent_is_refused() {
    let directory = tempfile::tempdir_in("/dev/shm").unwrap();
    let claim = || claim_output_directory(directory.path(), JobId(1), false);
    assert_eq!(claim().unwrap(), claim().unwrap());
    let marker = directory.path().join(format!(".respare/staging-{}/first-mount", JobId(1)));
    std::fs::remove_file(&marker).unwrap();
    std::os::unix::fs::symlink("another host", &marker).unwrap();
    assert!(claim().unwrap_err().to_string().contains("is mounted more than once"));
}
