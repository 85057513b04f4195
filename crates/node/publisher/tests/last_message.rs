//! The unpublished stdout that a failed job shows on stderr.

use std::fs;

use respare_publisher::format_last_messages;

#[test]
fn last_generation_is_shown_with_the_failed_rank_first() {
    let directory = tempfile::tempdir().unwrap();
    assert_eq!(format_last_messages(directory.path(), "rank 2 exited with status 9"), "");
    for (name, text) in [
        ("rank-0.generation-1.log", "step 7\n"),
        ("rank-1.generation-0.log", "rolled back\n"),
        ("rank-2.generation-1.log", "step 7\ndiverged\n"),
    ] {
        fs::write(directory.path().join(name), text).unwrap();
    }
    assert_eq!(
        format_last_messages(directory.path(), "rank 2 exited with status 9"),
        "the last stdout of rank 2, which was not published:\n    step 7\n    diverged\n\
         the last stdout of rank 0, which was not published:\n    step 7\n"
    );
}
