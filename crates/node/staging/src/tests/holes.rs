//! A published file has the holes of its working copy.

use std::fs::File;
use std::path::Path;

use proptest::prelude::*;
use respare_publisher::faults::run_with_fault;
use rustix::fs::{SeekFrom, seek};

use super::publishing::crash;
use super::scenario::{Edit, Scenario};

const PAGE_BYTES: u64 = 4096;

/// Returns for each page of `path` whether it is a hole.
fn list_hole_flags(path: &Path) -> Vec<bool> {
    let file = File::open(path).unwrap();
    let offsets = (0..file.metadata().unwrap().len()).step_by(PAGE_BYTES as usize);
    offsets.map(|offset| seek(&file, SeekFrom::Hole(offset)) == Ok(offset)).collect()
}

fn generate_edit() -> impl Strategy<Value = Edit> {
    let offset = || prop_oneof![0..16_000usize, 0..600_000usize];
    prop_oneof![
        (offset(), 0..3usize).prop_map(|(offset, length)| Edit::Logged { offset, length }),
        (offset(), any::<bool>()).prop_map(|(offset, is_hole)| Edit::Zero { offset, is_hole }),
    ]
}

proptest! {
    #![proptest_config(ProptestConfig { cases: 200, failure_persistence: None, ..ProptestConfig::default() })]

    #[test]
    fn published_file_has_the_holes_of_its_working_copy(
        script in prop::collection::vec(prop::collection::vec((Just(0usize), generate_edit()), 1..4), 1..5),
        point_index in 0..40usize,
    ) {
        let mut scenario = Scenario::create();
        for edits in &script {
            scenario.seal_edits(edits);
            run_with_fault(point_index, crash, || scenario.publish_last());
            scenario.publish_last().unwrap();
            scenario.assert_all_published();
            prop_assert_eq!(
                list_hole_flags(&scenario.directory.root.join("published")),
                list_hole_flags(&scenario.workspace.root.join("files/published"))
            );
        }
    }
}
