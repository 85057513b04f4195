//! Program errors, broken channels and interruptions.

use std::io::{Read, Write};
use std::net::TcpStream;
use std::sync::Arc;

use respare_communicator::testing::{ThreadCluster, create_tcp_pair};
use respare_communicator::{Channel, ChannelSocket, Communicator, CommunicatorError, Rank};

/// Runs `run_sender` as rank 0 and returns the error of `run_receiver` as rank 1, per transport.
fn collect_errors(
    run_sender: impl Fn(&mut Communicator) -> Result<(), CommunicatorError> + Sync,
    run_receiver: impl Fn(&mut Communicator) -> Result<(), CommunicatorError> + Sync,
) -> [CommunicatorError; 2] {
    [1, 2].map(|ranks_per_node| {
        let cluster = ThreadCluster::create(2, ranks_per_node).unwrap();
        let mut results = cluster.run_ranks(|communicator| {
            if communicator.get_rank() == Rank(0) {
                return run_sender(communicator);
            }
            let result = run_receiver(communicator);
            assert_eq!(communicator.barrier(), result, "the error is repeated");
            cluster.interrupt_ranks();
            result
        });
        results.remove(1).unwrap_err()
    })
}

#[test]
fn a_length_mismatch_names_both_lengths() {
    let errors = collect_errors(
        |sender| sender.send(Rank(1), 3, &[0_u32; 5]),
        |receiver| receiver.receive(Rank(0), 3, &mut [0_u32; 4]),
    );
    for error in errors.map(|error| error.to_string()) {
        assert!(
            error.starts_with("rank 0 sent 20 bytes with tag 3, but rank 1 expects 16"),
            "{error}"
        );
    }
}

#[test]
fn a_message_across_a_checkpoint_call_fails_in_both_directions() {
    for (sender_call_count, receiver_call_count) in [(0, 1), (1, 0)] {
        let errors = collect_errors(
            |sender| {
                (0..sender_call_count).for_each(|_| sender.record_checkpoint_call());
                sender.send(Rank(1), 3, &[0])
            },
            |receiver| {
                (0..receiver_call_count).for_each(|_| receiver.record_checkpoint_call());
                receiver.receive(Rank(0), 3, &mut [0])
            },
        );
        let expected = CommunicatorError::MessageAcrossCheckpoint {
            sender: Rank(0),
            receiver: Rank(1),
            tag: "tag 3".to_owned(),
            sender_call_count,
            receiver_call_count,
        };
        assert_eq!(errors, [expected.clone(), expected]);
    }
}

#[test]
fn waiting_for_a_finalized_rank_fails_with_or_without_an_earlier_channel() {
    for message_count in [0, 2] {
        let errors = collect_errors(
            |sender| {
                (0..message_count).try_for_each(|_| sender.send(Rank(1), 3, &[0]))?;
                sender.finalize()
            },
            |receiver| {
                (0..message_count).for_each(|_| receiver.receive(Rank(0), 3, &mut [0]).unwrap());
                receiver.receive(Rank(0), 3, &mut [0])
            },
        );
        for error in errors {
            assert!(
                matches!(error, CommunicatorError::PeerFinalized { sender: Rank(0), .. }),
                "{error}"
            );
        }
    }
}

#[test]
fn a_single_rank_rejects_unknown_ranks_and_missing_messages() {
    let create = Communicator::create_single_rank;
    let invalid_rank = Err(CommunicatorError::InvalidRank { rank: Rank(1), rank_count: 1 });
    assert_eq!(create().send(Rank(1), 0, &[0]), invalid_rank);
    assert_eq!(create().broadcast(Rank(1), &mut [0]), invalid_rank);
    let result = create().receive(Rank(0), 0, &mut [0]);
    assert!(matches!(result, Err(CommunicatorError::MissingSelfMessage { .. })));
    let mut communicator = create();
    communicator.finalize().unwrap();
    assert_eq!(communicator.barrier(), Err(CommunicatorError::Finalized));
}

#[test]
fn an_interruption_ends_blocked_sends_and_receives() {
    for ranks_per_node in [1, 3] {
        let cluster = ThreadCluster::create(3, ranks_per_node).unwrap();
        let results = cluster.run_ranks(|communicator| match communicator.get_rank().0 {
            0 => communicator.send(Rank(2), 0, &vec![0_u8; 256 << 20]),
            1 => communicator.receive(Rank(2), 0, &mut [0]),
            _ => {
                std::thread::sleep(std::time::Duration::from_millis(100));
                cluster.interrupt_ranks();
                communicator.barrier()
            }
        });
        assert_eq!(results, vec![Err(CommunicatorError::Interrupted); 3]);
    }
}

#[test]
fn a_closed_channel_delivers_its_messages_and_then_names_the_peer() {
    for ranks_per_node in [1, 2] {
        let cluster = ThreadCluster::create(2, ranks_per_node).unwrap();
        cluster.create_communicator(Rank(0)).send(Rank(1), 0, &[7]).unwrap();
        let (mut receiver, mut buffer) = (cluster.create_communicator(Rank(1)), [0]);
        receiver.receive(Rank(0), 0, &mut buffer).unwrap();
        assert_eq!(buffer, [7]);
        let result = receiver.receive(Rank(0), 0, &mut buffer);
        assert!(matches!(result, Err(CommunicatorError::ChannelBroken { peer: Rank(0), .. })));
    }
}

/// Returns the communicator of `rank` among two, and the other end of its TCP channel.
fn connect_to_stream(rank: u32) -> (Communicator, TcpStream) {
    let cluster: Arc<_> = ThreadCluster::create(2, 1).unwrap();
    let (local, remote) = create_tcp_pair().unwrap();
    cluster.deliver_channel(
        Rank(rank),
        Channel { peer: Rank(1 - rank), socket: ChannelSocket::Tcp(local) },
    );
    (cluster.create_communicator(Rank(rank)), remote)
}

#[test]
fn every_flipped_bit_and_every_truncation_on_tcp_is_detected() {
    let message = [1_u64, 2, 3];
    let (mut sender, mut stream) = connect_to_stream(0);
    sender.send(Rank(1), 9, &message).unwrap();
    drop(sender);
    let mut wire_bytes = Vec::new();
    stream.read_to_end(&mut wire_bytes).unwrap();
    let receive_bytes = |bytes: &[u8]| {
        let (mut receiver, mut stream) = connect_to_stream(1);
        stream.write_all(bytes).unwrap();
        drop(stream);
        let mut buffer = [0_u64; 3];
        receiver.receive(Rank(0), 9, &mut buffer).map(|()| buffer)
    };
    assert_eq!(receive_bytes(&wire_bytes), Ok(message));
    for bit in 0..wire_bytes.len() * 8 {
        let mut corrupt_bytes = wire_bytes.clone();
        corrupt_bytes[bit / 8] ^= 1 << (bit % 8);
        let error = receive_bytes(&corrupt_bytes).unwrap_err().to_string();
        assert!(
            error.contains("rank 0 is broken") && error.contains("checksum"),
            "bit {bit}: {error}"
        );
    }
    for length in 0..wire_bytes.len() {
        let result = receive_bytes(&wire_bytes[..length]);
        assert!(matches!(result, Err(CommunicatorError::ChannelBroken { .. })), "length {length}");
    }
}
