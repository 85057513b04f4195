//! The two designs that lost to the reduce-scatter; see journal/data-plane-topology.md.
//!
//! They encode one stripe of single-part shards with the product's kernels and checksums, on one
//! blocking thread per node and, in the funnel, one per sending connection.

use std::io::{Read, Write};
use std::net::TcpStream;
use std::thread;

use respare_coding::{CodingMatrix, SEGMENT_BYTES, compute_checksum, copy_streaming};
use respare_shard::{Buffer, Shard};

use crate::common::Stripe;
use crate::measurement::Samples;
use crate::network::Network;

const BLOCK_BYTES: usize = 4 * SEGMENT_BYTES;
const CHECKSUM_BYTES: usize = size_of::<u64>();

struct Problem<'a> {
    network: &'a Network,
    workers: Vec<&'a Shard>,
    /// The length of the longest worker shard, and of the parity.
    length: usize,
}

fn get_buffer(shard: &Shard) -> &Buffer {
    shard.get_parts()[0].get_buffer().unwrap()
}

fn get_block_length(length: usize, offset: usize) -> usize {
    length.saturating_sub(offset).min(BLOCK_BYTES)
}

fn verify_block(shard: &Shard, offset: usize, block: &[u8]) {
    let checksums =
        shard.get_parts()[0].get_manifest().checksums.iter().skip(offset / SEGMENT_BYTES);
    assert!(block.chunks(SEGMENT_BYTES).zip(checksums).all(|(s, &sum)| compute_checksum(s) == sum));
}

fn send_block(mut socket: &TcpStream, row: &mut [u8], length: usize) {
    let checksum = compute_checksum(&row[..length]);
    row[length..][..CHECKSUM_BYTES].copy_from_slice(&checksum.to_le_bytes());
    socket.write_all(&row[..length + CHECKSUM_BYTES]).unwrap();
}

fn receive_block(mut socket: &TcpStream, row: &mut [u8], length: usize) {
    socket.read_exact(&mut row[..length + CHECKSUM_BYTES]).unwrap();
    assert_eq!(row[length..][..CHECKSUM_BYTES], compute_checksum(&row[..length]).to_le_bytes());
}

impl Problem<'_> {
    fn create_matrix(&self, rows: impl Iterator<Item = usize>) -> CodingMatrix {
        let worker_count = self.workers.len() as u32;
        let destinations: Vec<_> = rows.map(|row| worker_count + row as u32).collect();
        CodingMatrix::new(&(0..worker_count).collect::<Vec<_>>(), &destinations).unwrap()
    }

    /// Each worker adds its shard to the m partial sums and passes them on. The shortest shard is
    /// first, so that no padding is sent.
    fn encode_by_chain(&self, parity: &mut [Vec<u8>], samples: &mut Samples) {
        let (worker_count, row_count) = (self.workers.len(), parity.len());
        let matrix = &self.create_matrix(0..row_count);
        let mut order: Vec<_> = (0..worker_count).collect();
        order.sort_by_key(|&worker| self.workers[worker].get_length());
        let connect_row = |position: usize, row| {
            let next = order.get(position + 1).copied().unwrap_or(worker_count + row);
            self.network.connect_nodes(order[position], next)
        };
        let links: Vec<Vec<_>> = (0..worker_count)
            .map(|position| (0..row_count).map(|row| connect_row(position, row)).collect())
            .collect();
        let run_worker = |position: usize| {
            let shard = self.workers[order[position]];
            let previous = position.checked_sub(1);
            let input_length = previous.map_or(0, |index| self.workers[order[index]].get_length());
            let mut rows = vec![vec![0; BLOCK_BYTES + CHECKSUM_BYTES]; row_count];
            for offset in (0..shard.get_length()).step_by(BLOCK_BYTES) {
                let length = get_block_length(shard.get_length(), offset);
                let received_length = get_block_length(input_length, offset);
                for (index, row) in rows.iter_mut().enumerate() {
                    if let Some(previous) = previous.filter(|_| received_length > 0) {
                        receive_block(&links[previous][index].1, row, received_length);
                    }
                    row[received_length..length].fill(0);
                }
                let block = &get_buffer(shard)[offset..][..length];
                verify_block(shard, offset, block);
                let mut outputs: Vec<_> = rows.iter_mut().map(Vec::as_mut_slice).collect();
                matrix.accumulate(order[position], block, &mut outputs);
                for (row, (socket, _)) in rows.iter_mut().zip(&links[position]) {
                    send_block(socket, row, length);
                }
            }
        };
        let run_parity = |socket: &TcpStream, shard: &mut [u8]| {
            let mut row = vec![0; BLOCK_BYTES + CHECKSUM_BYTES];
            for block in shard.chunks_mut(BLOCK_BYTES) {
                receive_block(socket, &mut row, block.len());
                copy_streaming(&row[..block.len()], block);
            }
        };
        samples.measure(|| {
            thread::scope(|scope| {
                for position in 0..worker_count {
                    scope.spawn(move || run_worker(position));
                }
                for ((_, socket), shard) in links[worker_count - 1].iter().zip(parity) {
                    scope.spawn(|| run_parity(socket, shard));
                }
            })
        });
    }

    /// Each worker sends its whole shard to each parity node, which computes its own row.
    fn encode_by_funnel(&self, parity: &mut [Vec<u8>], samples: &mut Samples) {
        let worker_count = self.workers.len();
        let connect_row = |row| {
            (0..worker_count)
                .map(move |worker| self.network.connect_nodes(worker, worker_count + row))
        };
        let links: Vec<Vec<_>> = (0..parity.len()).map(|row| connect_row(row).collect()).collect();
        let run_worker = |shard: &Shard, socket: &TcpStream| {
            let (mut offset, length) = (0, shard.get_length() as u64);
            while offset < length {
                let count = (length - offset) as usize;
                rustix::fs::sendfile(socket, get_buffer(shard), Some(&mut offset), count).unwrap();
            }
        };
        let run_parity = |row: usize, parity: &mut [u8]| {
            let matrix = self.create_matrix(row..row + 1);
            let (mut received, mut sum) = (vec![0; BLOCK_BYTES], vec![0; BLOCK_BYTES]);
            for (offset, result) in (0..).step_by(BLOCK_BYTES).zip(parity.chunks_mut(BLOCK_BYTES)) {
                sum.fill(0);
                for (worker, shard) in self.workers.iter().enumerate() {
                    let block = &mut received[..get_block_length(shard.get_length(), offset)];
                    (&links[row][worker].1).read_exact(block).unwrap();
                    verify_block(shard, offset, block);
                    matrix.accumulate(worker, block, &mut [&mut sum]);
                }
                copy_streaming(&sum[..result.len()], result);
            }
        };
        samples.measure(|| {
            thread::scope(|scope| {
                for (row, shard) in parity.iter_mut().enumerate() {
                    scope.spawn(move || run_parity(row, shard));
                    for (shard, (socket, _)) in self.workers.iter().zip(&links[row]) {
                        scope.spawn(|| run_worker(shard, socket));
                    }
                }
            })
        });
    }
}

/// Times both designs, and compares their results with the parity of the encoded `stripe`.
pub fn measure_topologies(network: &Network, stripe: &Stripe, repeat_count: usize) {
    let (workers, parity) = stripe.shards.split_at(stripe.worker_count);
    let workers = workers.iter().map(|shard| &**shard).collect();
    let problem = Problem { network, workers, length: parity[0].get_length() };
    let mut expected = vec![Vec::new(); parity.len()];
    for (shard, bytes) in parity.iter().zip(&mut expected) {
        shard.get_parts().iter().for_each(|part| part.write_verified(&mut *bytes).unwrap());
    }
    let mut results = vec![vec![0; problem.length]; parity.len()];
    let (mut chain, mut funnel) = (Samples::default(), Samples::default());
    for _ in 0..repeat_count {
        results.iter_mut().for_each(|row| row.fill(1));
        problem.encode_by_chain(&mut results, &mut chain);
        assert!(results == expected, "the chain computed wrong parity");
        results.iter_mut().for_each(|row| row.fill(1));
        problem.encode_by_funnel(&mut results, &mut funnel);
        assert!(results == expected, "the funnel computed wrong parity");
    }
    chain.print("chain");
    funnel.print("funnel");
}
