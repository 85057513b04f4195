//! A program that is linked to an earlier library of the same `LINK_VERSION` reads the same formats.
//!
//! `link-format-VERSION.txt` lists those that such a library uses. The image runtime is part of the
//! agent, so the formats that only it uses may change.

use std::collections::BTreeSet;
use std::mem::offset_of;

use respare_rank_ipc::{ControlBlock, Greeting, LINK_VERSION, RankMessage, SupervisorMessage};
use serde_reflection::{ContainerFormat, Tracer, TracerConfig};

/// Returns a line for each struct and each variant of the messages.
fn describe_messages() -> BTreeSet<String> {
    let mut tracer = Tracer::new(TracerConfig::default());
    tracer.trace_simple_type::<Greeting>().unwrap();
    tracer.trace_simple_type::<RankMessage>().unwrap();
    tracer.trace_simple_type::<SupervisorMessage>().unwrap();
    let mut lines = BTreeSet::new();
    for (name, format) in tracer.registry_unchecked() {
        match format {
            ContainerFormat::Enum(variants) => lines.extend(
                variants.iter().map(|(index, variant)| format!("{name} {index} {variant:?}")),
            ),
            format => lines.extend([format!("{name} {format:?}")]),
        }
    }
    lines
}

fn describe_control_block() -> [String; 6] {
    [
        ("is_in_cut", offset_of!(ControlBlock, is_in_cut)),
        ("signal_gate", offset_of!(ControlBlock, signal_gate)),
        ("wait_state", offset_of!(ControlBlock, wait_state)),
        ("has_left_barrier", offset_of!(ControlBlock, has_left_barrier)),
        ("abort_state", offset_of!(ControlBlock, abort_state)),
        ("lease", offset_of!(ControlBlock, lease)),
    ]
    .map(|(name, offset)| format!("ControlBlock {name} at {offset}"))
}

#[test]
fn formats_change_only_with_the_link_version() {
    let mut lines = describe_messages();
    lines.extend(describe_control_block());
    let path = format!("{}/tests/link-format-{LINK_VERSION}.txt", env!("CARGO_MANIFEST_DIR"));
    let description = Vec::from_iter(lines.iter().map(String::as_str)).join("\n");
    let stored_text = std::fs::read_to_string(&path).unwrap_or_default();
    assert!(!stored_text.is_empty(), "{path} lists no format; they are:\n{description}");
    let changed_lines = Vec::from_iter(stored_text.lines().filter(|line| !lines.contains(*line)));
    assert!(changed_lines.is_empty(), "raise LINK_VERSION, or restore {changed_lines:#?}");
}
