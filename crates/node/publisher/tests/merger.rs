//! Merged stdout does not depend on epochs, repeats or the order in which nodes deliver it.

use proptest::prelude::*;
use respare_publisher::last_stdout::EpochStage;
use respare_publisher::{StdoutChunk, StdoutMerger, StdoutPosition, StdoutUpdate};
use respare_types::{Epoch, Rank, Step};

const WORKER_COUNT: u32 = 3;
const STEP_COUNT: u64 = 6;

fn format_line(step: u64, rank: u32) -> Vec<u8> {
    // Some ranks are silent in some steps.
    if (step + u64::from(rank)).is_multiple_of(3) {
        Vec::new()
    } else {
        format!("{step}:{rank}\0").into()
    }
}

/// Returns the updates of a worker with one rank, with an epoch at each step in `cut_mask`.
fn create_updates(rank: u32, cut_mask: u8) -> Vec<StdoutUpdate> {
    let (mut updates, mut chunks, mut offset, mut preceding_bytes) = (Vec::new(), Vec::new(), 0, 0);
    for step in 0..=STEP_COUNT {
        let position =
            if step == STEP_COUNT { StdoutPosition::End } else { StdoutPosition::Step(Step(step)) };
        if step == STEP_COUNT || cut_mask >> step & 1 == 1 {
            let chunks = std::mem::take(&mut chunks);
            updates.push(StdoutUpdate {
                stage: EpochStage::Saved(Epoch(step)),
                worker_index: rank,
                preceding_bytes,
                chunks,
                watermark: position,
            });
            preceding_bytes = offset;
        }
        let bytes = format_line(step, rank);
        if !bytes.is_empty() {
            offset += bytes.len() as u64;
            chunks.push(StdoutChunk {
                rank: Rank(rank),
                offset: offset - bytes.len() as u64,
                position,
                keeps_lines_whole: false,
                bytes,
            });
        }
    }
    updates
}

fn generate_deliveries() -> impl Strategy<Value = Vec<StdoutUpdate>> {
    any::<u8>().prop_flat_map(|cut_mask| {
        let updates =
            (0..2 * WORKER_COUNT).flat_map(|copy| create_updates(copy % WORKER_COUNT, cut_mask));
        Just(updates.collect::<Vec<_>>()).prop_shuffle()
    })
}

proptest! {
    #[test]
    fn output_is_always_a_prefix_in_step_then_rank_order(updates in generate_deliveries()) {
        let expected: Vec<u8> = (0..STEP_COUNT)
            .flat_map(|step| (0..WORKER_COUNT).flat_map(move |rank| format_line(step, rank)))
            .collect();
        let (mut merger, mut printed) = (StdoutMerger::new(WORKER_COUNT, &std::env::temp_dir()), Vec::new());
        for update in updates {
            merger.add_update(update, &mut printed).unwrap();
            prop_assert!(expected.starts_with(&printed));
        }
        prop_assert!(merger.is_complete());
        prop_assert_eq!(printed, expected);
    }
}

#[test]
fn saved_steps_are_printed_before_the_job_ends() {
    let (mut merger, mut printed) =
        (StdoutMerger::new(WORKER_COUNT, &std::env::temp_dir()), Vec::new());
    for rank in 0..WORKER_COUNT {
        merger.add_update(create_updates(rank, 0b10).remove(0), &mut printed).unwrap();
    }
    assert_eq!(printed, [format_line(0, 1), format_line(0, 2)].concat());
}

/// Merges the text that each of two ranks prints in each step, with an epoch every `interval` bytes.
/// Returns what is printed before the job's end, and what is printed at it.
fn merge_steps(steps: &[[&[u8]; 2]], interval: usize) -> [Vec<u8>; 2] {
    let (mut merger, mut printed, mut offsets) =
        (StdoutMerger::new(1, &std::env::temp_dir()), Vec::new(), [0; 2]);
    let create_update = |offsets: [u64; 2], chunks, watermark| StdoutUpdate {
        stage: EpochStage::Saved(Epoch(1)),
        worker_index: 0,
        preceding_bytes: offsets.iter().sum(),
        chunks,
        watermark,
    };
    for (step, texts) in (0..).zip(steps) {
        let position = StdoutPosition::Step(Step(step));
        for index in [1, 0] {
            for bytes in texts[index].chunks(interval) {
                let (rank, offset) = (Rank(index as u32), offsets[index]);
                let chunks = vec![StdoutChunk {
                    rank,
                    offset,
                    position,
                    keeps_lines_whole: true,
                    bytes: bytes.into(),
                }];
                merger.add_update(create_update(offsets, chunks, position), &mut printed).unwrap();
                offsets[index] += bytes.len() as u64;
            }
        }
    }
    let mut rest = Vec::new();
    merger.add_update(create_update(offsets, Vec::new(), StdoutPosition::End), &mut rest).unwrap();
    [printed, rest]
}

#[test]
fn rank_0_streams_and_lines_stay_whole_when_epochs_fall_within_steps() {
    let steps: [[&[u8]; 2]; 2] = [[b"a\nb", b"x\ny"], [b"c\nd\ne", b"z\nend"]];
    for interval in 1..6 {
        assert_eq!(merge_steps(&steps, interval), [&b"a\nx\nbc\nd\n"[..], b"yz\neend"]);
    }
}

#[test]
fn text_without_newlines_streams_in_the_same_order_for_any_epochs() {
    let steps: [[&[u8]; 2]; 2] = [[&[0; 100_000], &[1; 70_000]]; 2];
    let expected = merge_steps(&steps, usize::MAX);
    assert_eq!(expected[0].len(), 4 << 16);
    assert!([999, 65_536].into_iter().all(|interval| merge_steps(&steps, interval) == expected));
}

#[test]
fn closed_gap_omits_the_lines_of_which_it_has_a_part() {
    let chunks = [
        (0, "first\nlabel 1: "),
        (1, "last 12"),
        (0, "1\nlabel 2: "),
        (1, "34"),
        (2, "label 3: "),
        (0, "2"),
        (0, "2\nwhole\n"),
        (2, "3\n"),
    ];
    let (mut merger, mut printed) = (StdoutMerger::new(1, &std::env::temp_dir()), Vec::new());
    let mut offsets = [0; 3];
    for (index, (rank, text)) in chunks.into_iter().enumerate() {
        let position = StdoutPosition::Step(Step(0));
        let update = StdoutUpdate {
            stage: EpochStage::Saved(Epoch(1)),
            worker_index: 0,
            preceding_bytes: offsets.iter().sum(),
            chunks: vec![StdoutChunk {
                rank: Rank(rank as u32),
                offset: offsets[rank],
                position,
                keeps_lines_whole: true,
                bytes: text.into(),
            }],
            watermark: if index + 1 == chunks.len() { StdoutPosition::End } else { position },
        };
        offsets[rank] += text.len() as u64;
        if !(2..5).contains(&index) {
            merger.add_update(update, &mut printed).unwrap();
        }
    }
    merger.close_gaps();
    merger.write_ordered_text(&mut printed).unwrap();
    assert!(merger.is_complete());
    assert_eq!(String::from_utf8(printed).unwrap(), "first\nwhole\n");
}
