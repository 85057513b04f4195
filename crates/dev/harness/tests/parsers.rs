//! Property tests of the public parsers. `faults/connections.rs` sends bad frames to real agents.

use std::path::{Component, Path};

use futures::FutureExt;
use proptest::prelude::*;
use proptest::strategy::ValueTree;
use proptest::test_runner::TestRunner;
use respare_harness::frames::create_raw_frame;
use respare_net::frame::{encode_frame, read_frame};
use respare_output_client::name::check_output_name;
use respare_protocol::{Entry, MemberMessage, Message};
use respare_types::{Layout, Rank};

fn decode_frame<T: serde::de::DeserializeOwned>(mut frame: &[u8]) -> std::io::Result<T> {
    read_frame(&mut frame).now_or_never().expect("a slice never blocks")
}

/// Mostly small bytes, which are valid enum tags and lengths.
fn generate_body() -> impl Strategy<Value = Vec<u8>> {
    prop::collection::vec(prop_oneof![6 => 0..2u8, 3 => 0..20u8, 1 => any::<u8>()], 0..200)
}

fn generate_count() -> impl Strategy<Value = u32> {
    prop_oneof![8 => 0..20u32, 4 => 0..300u32, 1 => any::<u32>(), 1 => Just(u32::MAX)]
}

proptest! {
    #![proptest_config(ProptestConfig { cases: 20_000, failure_persistence: None, ..ProptestConfig::default() })]

    #[test]
    fn an_accepted_output_name_stays_in_the_output_directory(
        name in r"(\.|\.\.|/|\.respare|stdout|a|\x00|\\|é| ){0,8}"
    ) {
        if check_output_name(&name).is_ok() {
            let path = Path::new("/output").join(&name);
            let components: Vec<_> = path.strip_prefix("/output")?.components().collect();
            prop_assert!(components.iter().all(|it| matches!(it, Component::Normal(_))));
            prop_assert!(components[0].as_os_str() != ".respare" && components[0].as_os_str() != "stdout");
            prop_assert!(!name.contains('\0') && !name.ends_with('/'));
        }
    }

    #[test]
    fn a_frame_with_a_wrong_length_or_byte_is_an_error(
        body in generate_body(),
        index in any::<prop::sample::Index>(),
        mask in 1..=u8::MAX,
    ) {
        let mut frame = encode_frame(&body)?;
        prop_assert_eq!(decode_frame::<Vec<u8>>(&frame)?, body);
        prop_assert!(decode_frame::<()>(&frame).is_err(), "bytes after the value are accepted");
        let index = index.index(frame.len());
        prop_assert!(decode_frame::<Vec<u8>>(&frame[..index]).is_err());
        frame[index] ^= mask;
        prop_assert!(decode_frame::<Vec<u8>>(&frame).is_err());
    }

    #[test]
    fn an_accepted_layout_assigns_every_rank_once(counts in prop::array::uniform5(generate_count())) {
        let [rank_count, ranks_per_node, stripe_width, parity_count, spare_count] = counts;
        let layout = Layout { rank_count, ranks_per_node, rank_groups: Default::default(), stripe_width, parity_count, extra_row_count: 0, spare_count };
        if layout.validate().is_ok() {
            let mut next_rank = 0;
            for workers in (0..layout.get_stripe_count()).map(|it| layout.get_stripe_workers(it)) {
                prop_assert!((1..=stripe_width as usize).contains(&workers.len()));
                for worker_index in workers {
                    prop_assert_eq!(layout.get_worker_index(Rank(next_rank)), worker_index);
                    prop_assert_eq!(layout.get_worker_ranks(worker_index).start, next_rank);
                    next_rank = layout.get_worker_ranks(worker_index).end;
                }
            }
            prop_assert_eq!(next_rank, rank_count);
        }
    }
}

/// Returns how many of 20,000 random frames decode as `T`. Each of those must encode stably.
fn count_stable_values<T: serde::Serialize + serde::de::DeserializeOwned>() -> usize {
    let mut runner = TestRunner::deterministic();
    let bodies = (0..20_000).map(|_| generate_body().new_tree(&mut runner).unwrap().current());
    let values = bodies.filter_map(|body| {
        let excess = postcard::take_from_bytes::<T>(&body).map_or(0, |(_, rest)| rest.len());
        decode_frame::<T>(&create_raw_frame(&body[..body.len() - excess])).ok()
    });
    let frames = values.map(|value| encode_frame(&value).unwrap());
    frames
        .inspect(|frame| {
            assert_eq!(&encode_frame(&decode_frame::<T>(frame).unwrap()).unwrap(), frame)
        })
        .count()
}

#[test]
fn a_control_frame_is_rejected_or_has_a_stable_encoding() {
    for count in [
        count_stable_values::<Message>(),
        count_stable_values::<MemberMessage>(),
        count_stable_values::<Entry>(),
    ] {
        assert!((100..19_900).contains(&count), "{count} frames were accepted");
    }
}
