use std::collections::BTreeMap;
use std::time::Duration;

use super::*;
use crate::journal::{Event, EventKind, FileStatus};
use crate::order::History;
use crate::record::{Content, Storage};

const SLOW_STEP_TIME: Option<Duration> = Some(Duration::from_millis(100));
const ATTRIBUTES: Attributes = Attributes { mode: 0, group_id: 0, modified: None };

/// Returns the steps for `calls`, such as `create:a write:a:100 overwrite:a close:a`, as names with their lengths.
fn list_steps(calls: &str, step_time: Option<Duration>) -> Option<Vec<String>> {
    let (mut journal, mut ticket) = (Journal { step_time, ..Journal::default() }, 0);
    let mut lengths = BTreeMap::<&str, u64>::new();
    for call in calls.split_whitespace() {
        let words = Vec::from_iter(call.split(':'));
        let length = lengths.entry(words[1]).or_default();
        let write = EventKind::Write { length: *length };
        let kinds = match words[0] {
            "create" => vec![EventKind::Create { is_open: true, is_absent: true }],
            "open" => vec![EventKind::Open(FileStatus { length: *length, attributes: ATTRIBUTES })],
            "close" => vec![EventKind::Close],
            "overwrite" => vec![write, EventKind::UnsavedOverwrite],
            _ => vec![write],
        };
        *length += words.get(2).map_or(0, |text| text.parse().unwrap());
        let is_write = matches!(kinds[0], EventKind::Write { .. });
        ticket += u64::from(!is_write);
        let (name, position) =
            (OutputName::parse(words[1]).unwrap(), 2 * ticket + u64::from(is_write));
        let create_event = |kind| Event { name: name.clone(), position, process: (0, 1), kind };
        journal.events.extend(kinds.into_iter().map(create_event));
    }
    let changes = Vec::from_iter(lengths.into_iter().map(|(name, length)| {
        let extents = vec![crate::record::Extent { offset: 0, length, checksum: 0 }];
        let content = Content::from_extents(extents, Storage::Inline(Vec::new()));
        let kind = ChangeKind::Replace { content, attributes: ATTRIBUTES };
        Change::new(OutputName::parse(name).unwrap(), kind, History::default(), None)
    }));
    let steps = Replay::create(&changes, &journal)?.steps;
    Some(steps.iter().map(|step| format!("{}:{}", step.version.name, step.get_length())).collect())
}

#[test]
fn marker_follows_the_successor_of_a_dropped_version() {
    let overwritten = "create:a write:a:2000000 create:ready overwrite:a write:a:1";
    let large = "create:a write:a:20000000 create:ready write:a:1";
    assert_eq!(list_steps(overwritten, SLOW_STEP_TIME).unwrap(), ["a:2000001", "ready:0"]);
    assert_eq!(list_steps(large, SLOW_STEP_TIME).unwrap(), ["a:20000001", "ready:0"]);
    // The plans of earlier releases.
    assert_eq!(list_steps(overwritten, None).unwrap(), ["ready:0", "a:2000001"]);
    assert_eq!(list_steps(large, None).unwrap(), ["a:20000000", "ready:0", "a:20000001"]);
}

#[test]
fn pointer_that_is_overwritten_in_place_never_appears_early() {
    let calls = "create:pointer write:pointer:8 create:restart overwrite:pointer";
    assert_eq!(list_steps(calls, SLOW_STEP_TIME).unwrap(), ["restart:0", "pointer:8"]);
}

#[test]
fn slow_replay_drops_the_lines_of_open_logs_and_keeps_records_and_closed_versions() {
    let cycle = format!(
        "write:history:100000 open:idle write:status:1 close:status {}",
        "write:log:1 write:trace:1 open:idle ".repeat(50)
    );
    let calls = format!(
        "create:idle create:log create:trace create:history create:status {}",
        cycle.repeat(2)
    );
    let expected_end =
        ["history:100000", "status:1", "history:200000", "status:2", "log:100", "trace:100"];
    let steps = list_steps(&calls, SLOW_STEP_TIME).unwrap();
    assert!(steps.len() < 12 && steps[steps.len() - 6..] == expected_end, "{steps:?}");
    for step_time in [None, Some(Duration::ZERO), Some(Duration::from_millis(1))] {
        assert!(list_steps(&calls, step_time).unwrap().len() > 200, "{step_time:?}");
    }
}

#[test]
fn replay_that_is_slower_than_the_program_drops_closed_versions_too() {
    let calls = format!("create:a create:b {}", "write:a:1 close:a write:b:1 close:b ".repeat(100));
    assert_eq!(list_steps(&calls, SLOW_STEP_TIME).unwrap(), ["a:100", "b:100"]);
    assert!(list_steps(&calls, Some(Duration::from_millis(5))).unwrap().len() >= 200);
}
