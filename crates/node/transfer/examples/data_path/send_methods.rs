//! The system calls that can send a buffer, each with one sending and one receiving thread per rank.

use std::io::{Read, Write};
use std::net::TcpStream;
use std::os::fd::AsRawFd;

use respare_coding::{SEGMENT_BYTES, compute_checksum};
use respare_shard::{Buffer, BufferPool};
use rustix::net::{RecvFlags, SendFlags};
use rustix::pipe::{IoSliceRaw, SpliceFlags, fcntl_setpipe_size, pipe, splice, vmsplice};

use crate::common::create_shard;
use crate::measurement::{Samples, map_in_parallel};
use crate::network::Network;

const PIECE_BYTES: usize = 1 << 20;

type SendMethod = fn(&TcpStream, &Buffer);

const METHODS: [(&str, SendMethod); 4] = [
    ("write", |mut socket, buffer| socket.write_all(buffer).unwrap()),
    ("sendfile", |socket, buffer| {
        send_pieces(buffer, |offset, piece| {
            rustix::fs::sendfile(socket, buffer, Some(&mut (offset as u64)), piece.len()).unwrap()
        });
    }),
    ("vmsplice", |socket, buffer| {
        let (reader, writer) = pipe().unwrap();
        fcntl_setpipe_size(&writer, PIECE_BYTES).unwrap();
        send_pieces(buffer, |_, piece| {
            let slices = [IoSliceRaw::from_slice(piece)];
            // SAFETY: `writer` is the write end, so the kernel only reads `piece`.
            let length = unsafe { vmsplice(&writer, &slices, SpliceFlags::empty()) }.unwrap();
            let mut unsent_bytes = length;
            while unsent_bytes > 0 {
                let flags = SpliceFlags::empty();
                unsent_bytes -= splice(&reader, None, socket, None, unsent_bytes, flags).unwrap();
            }
            length
        });
    }),
    ("MSG_ZEROCOPY", |socket, buffer| {
        /// From `asm-generic/socket.h`.
        const SO_ZEROCOPY: libc::c_int = 60;
        let (descriptor, enabled) = (socket.as_raw_fd(), std::ptr::from_ref::<i32>(&1).cast());
        // SAFETY: `enabled` points to a constant of 4 bytes.
        let result =
            unsafe { libc::setsockopt(descriptor, libc::SOL_SOCKET, SO_ZEROCOPY, enabled, 4) };
        assert_eq!(result, 0, "cannot set SO_ZEROCOPY");
        send_pieces(buffer, |_, piece| {
            while rustix::net::recv(socket, &mut [0; 0], RecvFlags::ERRQUEUE).is_ok() {}
            let flags = SendFlags::from_bits_retain(libc::MSG_ZEROCOPY as u32);
            rustix::net::send(socket, piece, flags).unwrap()
        });
    }),
];

/// Calls `send` with each offset and the bytes there; it returns how many it sent.
fn send_pieces(buffer: &[u8], mut send: impl FnMut(usize, &[u8]) -> usize) {
    let mut offset = 0;
    while offset < buffer.len() {
        offset += send(offset, &buffer[offset..buffer.len().min(offset + PIECE_BYTES)]);
    }
}

fn receive_verified(mut socket: &TcpStream, checksums: &[u64]) {
    let mut block = vec![0; 4 * SEGMENT_BYTES];
    for checksums in checksums.chunks(4) {
        let block = &mut block[..checksums.len() * SEGMENT_BYTES];
        socket.read_exact(block).unwrap();
        assert!(block.chunks(SEGMENT_BYTES).map(compute_checksum).eq(checksums.iter().copied()));
    }
}

pub fn measure_send_methods(
    network: &Network,
    rank_count: usize,
    length: usize,
    repeat_count: usize,
) {
    let length = length.next_multiple_of(SEGMENT_BYTES);
    let shards = map_in_parallel(0..rank_count, |_| create_shard(&BufferPool::new(), &[length]));
    let links: Vec<_> = (0..rank_count).map(|node| network.connect_nodes(node, node + 1)).collect();
    let mut samples = METHODS.map(|_| Samples::default());
    for _ in 0..repeat_count {
        for ((_, send), samples) in METHODS.iter().zip(&mut samples) {
            let ends = (0..rank_count).flat_map(|rank| [(rank, true), (rank, false)]);
            let run_end = |(rank, is_sender): (usize, bool)| {
                let (part, (sender, receiver)) = (&shards[rank].get_parts()[0], &links[rank]);
                match is_sender {
                    true => send(sender, part.get_buffer().unwrap()),
                    false => receive_verified(receiver, &part.get_manifest().checksums),
                }
            };
            samples.measure(|| map_in_parallel(ends, run_end));
        }
    }
    METHODS.iter().zip(samples).for_each(|((name, _), samples)| samples.print(name));
}
