//! Rolls back random changes of a temporary file that has a hard link which the job does not know.

use std::collections::BTreeSet;
use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use proptest::prelude::*;
use proptest::test_runner::RngSeed;
use respare_output_client::protocol::{PathCall, ProgramPath};
use respare_types::{Epoch, Generation, JobId};

use crate::location::{LocatedCall, Location, Policy, ResolvedPath, UnstagedDirectories};
use crate::temporary::TemporaryPaths;
use crate::undo_log::{UndoLog, remove_undo_log};

const NAME_COUNT: usize = 3;

#[derive(Clone, Copy, Debug)]
enum Action {
    Cut,
    Rewrite,
    Link,
    Rename,
    Remove,
}

/// Records and makes the call for `action` on the existing name `source`.
fn run_action(paths: &mut TemporaryPaths, action: Action, source: &Path, target: &Path) {
    let create_path = || ProgramPath { base: Vec::new(), base_descriptor: None, path: Vec::new() };
    let mut record_call = |call, source: Option<&Path>, target| {
        let locate = |path: &Path| ResolvedPath {
            location: Location::Unstaged(path.into(), Policy::Temporary),
            entry: None,
            is_redirected: false,
        };
        let located = LocatedCall { source: source.map(locate), target: locate(target) };
        paths.record_call(&call, &located, &UnstagedDirectories::default()).unwrap();
    };
    match action {
        Action::Cut => paths.cut_epoch.0 += 1,
        Action::Rewrite => {
            let flags = (libc::O_WRONLY | libc::O_TRUNC) as u32;
            record_call(PathCall::Open { path: create_path(), flags }, None, source);
            fs::write(source, fs::read_to_string(source).unwrap() + "+").unwrap();
        }
        Action::Link => {
            let call = PathCall::Link {
                source: create_path(),
                target: create_path(),
                follows_source_link: false,
            };
            record_call(call, Some(source), target);
            assert_eq!(target.exists(), fs::hard_link(source, target).is_err());
        }
        Action::Rename => {
            let call = PathCall::Rename {
                source: create_path(),
                target: create_path(),
                flags: 0,
                source_inode: 0,
            };
            record_call(call, Some(source), target);
            fs::rename(source, target).unwrap();
        }
        Action::Remove => {
            record_call(PathCall::RemoveFile { path: create_path() }, None, source);
            fs::remove_file(source).unwrap();
        }
    }
}

/// Returns the content of `alias`, and those of `names` that are links to it. An image removes the others.
fn read_state(alias: &Path, names: &[PathBuf]) -> (String, BTreeSet<PathBuf>) {
    let names = BTreeSet::from_iter(names.iter().filter(|name| name.exists()).cloned());
    let is_link =
        |name: &&PathBuf| name.metadata().unwrap().ino() == alias.metadata().unwrap().ino();
    (fs::read_to_string(alias).unwrap(), names.iter().filter(is_link).cloned().collect())
}

fn generate_step() -> impl Strategy<Value = (Action, usize, usize)> {
    let actions = vec![Action::Cut, Action::Rewrite, Action::Link, Action::Rename, Action::Remove];
    (prop::sample::select(actions), 0..NAME_COUNT, 0..NAME_COUNT)
}

proptest! {
    #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), ..ProptestConfig::with_cases(200) })]

    #[test]
    fn rollback_restores_the_content_and_the_links_of_the_cut(
        steps in prop::collection::vec(generate_step(), 0..20),
        cut_index: prop::sample::Index,
    ) {
        let directory = tempfile::tempdir().unwrap();
        let root = directory.path().canonicalize().unwrap();
        let names = Vec::from_iter((0..NAME_COUNT).map(|index| root.join(index.to_string())));
        let alias = root.join("alias");
        fs::write(&alias, "original").unwrap();
        fs::hard_link(&alias, &names[0]).unwrap();
        let job = JobId(rand::random());
        let create_log = |generation| UndoLog::new(&UnstagedDirectories::new(&[]), job, generation);
        let mut paths = TemporaryPaths::default();
        paths.is_imaged = true;
        paths.undo_log = Some(create_log(Generation(0)));
        let mut states = vec![read_state(&alias, &names)];
        for (action, source, target) in steps {
            if names[source].exists() {
                run_action(&mut paths, action, &names[source], &names[target]);
                states.extend(matches!(action, Action::Cut).then(|| read_state(&alias, &names)));
            }
        }
        let epoch = cut_index.index(states.len());
        // The second rollback comes before the rank has used the file.
        for generation in [1, 2] {
            let mut log = create_log(Generation(generation));
            log.resumed_epoch = Epoch(epoch as u64);
            log.undo_earlier_generations().unwrap();
            prop_assert_eq!(&read_state(&alias, &names), &states[epoch]);
        }
        remove_undo_log(job);
    }
}
