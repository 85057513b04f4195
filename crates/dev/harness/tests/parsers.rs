//! Property tests of the public parsers. `faults/connections.rs` sends bad frames to real agents.

use std::path::{Component, Path};

use futures::FutureExt;
use proptest::prelude::*;
use respare_net::frame::{encode_frame, read_frame};
use respare_output_client::name::check_output_name;
use respare_protocol::{Message, Report};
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
    fn a_control_frame_is_rejected_or_has_a_stable_encoding(body in generate_body()) {
        let frame = [&(body.len() as u32).to_le_bytes()[..], &body].concat();
        if let Ok(message) = decode_frame::<Message>(&frame) {
            let encoded = encode_frame(&message)?;
            prop_assert_eq!(encode_frame(&decode_frame::<Message>(&encoded)?)?, encoded);
        }
        if let Ok(report) = decode_frame::<Report>(&frame) {
            prop_assert_eq!(decode_frame::<Report>(&encode_frame(&report)?)?, report);
        }
    }

    #[test]
    fn a_truncated_or_oversized_frame_is_an_error(body in generate_body(), shift in 0..32u32) {
        let length = (body.len() as u32).saturating_add(1 << shift);
        prop_assert!(decode_frame::<u8>(&[&length.to_le_bytes()[..], &body].concat()).is_err());
    }

    #[test]
    fn an_accepted_layout_assigns_every_rank_once(counts in prop::array::uniform5(generate_count())) {
        let [rank_count, ranks_per_node, stripe_width, parity_count, spare_count] = counts;
        let layout = Layout { rank_count, ranks_per_node, stripe_width, parity_count, spare_count };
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
