//! The changes of an epoch are published in an order in which the program could have made them.

use std::collections::BTreeMap;

use respare_publisher::attributes::Attributes;
use respare_publisher::name::OutputName;
use respare_publisher::order::{History, NameEvent, Stamp, Step, order_changes};
use respare_publisher::record::{Change, ChangeKind, Content, Storage};

/// Returns the steps for `calls`, such as `create:a write:a close:a rename:a:b remove:b tick`. The names
/// in `old_names` exist before them. The clock advances only at `tick`.
fn order_calls(old_names: &[&str], calls: &str) -> String {
    let (mut files, mut seconds) = (BTreeMap::<&str, (History, Option<i64>)>::new(), 1);
    for (ticket, call) in (1..).zip(calls.split_whitespace()) {
        let mut add_event = |name, event: Option<NameEvent>, is_written| {
            let (history, time) = files.entry(name).or_default();
            history.has_predecessor = old_names.contains(&name);
            event.inspect(|&event| history.add_event(event, Stamp { ticket, time: (seconds, 0) }));
            *time = if is_written {
                Some(seconds)
            } else {
                time.filter(|_| event != Some(NameEvent::Remove))
            };
        };
        match Vec::from_iter(call.split(':'))[..] {
            ["tick"] => seconds += 1,
            ["create", name] => add_event(name, Some(NameEvent::Rewrite), true),
            ["write", name] => add_event(name, None, true),
            ["close", name] => add_event(name, Some(NameEvent::Close), false),
            ["remove", name] => add_event(name, Some(NameEvent::Remove), false),
            ["rename", source, target] => {
                add_event(source, Some(NameEvent::Remove), false);
                add_event(target, Some(NameEvent::Replace), true);
            }
            _ => panic!("unknown call {call}"),
        }
    }
    let changes = Vec::from_iter(files.into_iter().map(|(name, (history, time))| {
        let kind = time.map_or(ChangeKind::Remove { needs_tombstone: false }, |seconds| {
            ChangeKind::Replace {
                content: Content::from_extents(Vec::new(), Storage::Inline(Vec::new())),
                attributes: Attributes { mode: 0, group_id: 0, modified: Some((seconds, 0)) },
            }
        });
        Change::new(OutputName::parse(name).unwrap(), kind, history, None)
    }));
    let steps = order_changes(&changes).into_iter().map(|step| match step {
        Step::Apply(Change { name, kind: ChangeKind::Replace { .. }, .. }) => format!("+{name}"),
        Step::Apply(Change { name, .. }) | Step::RemoveOldFile(Change { name, .. }) => {
            format!("-{name}")
        }
    });
    Vec::from_iter(steps).join(" ")
}

#[test]
fn file_is_published_when_it_is_closed() {
    assert_eq!(order_calls(&[], "create:a create:z write:z close:z write:a close:a"), "+z +a");
}

#[test]
fn target_of_a_rename_precedes_the_removal_of_its_source() {
    assert_eq!(order_calls(&["a"], "rename:a:z create:a close:a"), "+z -a +a");
}

#[test]
fn open_file_is_published_at_its_last_write() {
    let calls = "create:z write:z create:ready close:ready tick close:z";
    assert_eq!(order_calls(&[], calls), "+z +ready");
    assert_eq!(order_calls(&[], "create:z tick write:z close:z write:log"), "+z +log");
    assert_eq!(order_calls(&[], "create:z close:z tick write:log"), "+z +log");
}

#[test]
fn marker_is_absent_while_its_file_is_overwritten() {
    let calls = "create:status close:status remove:ready create:z close:z create:ready close:ready \
                 create:status close:status";
    assert_eq!(order_calls(&["ready", "status", "z"], calls), "-ready +z +ready +status");
}

#[test]
fn old_restart_stays_until_a_published_one_supersedes_it() {
    let cycles =
        "create:r1 close:r1 remove:r0 create:r2 close:r2 remove:r1 create:r3 close:r3 remove:r2";
    assert_eq!(order_calls(&["r0"], cycles), "+r3 -r0 -r1 -r2");
    let cycles =
        "create:r1 close:r1 create:p close:p remove:r0 create:r2 close:r2 create:p close:p";
    assert_eq!(order_calls(&["r0", "p"], cycles), "+r1 +r2 +p -r0");
}
