//! A classic BPF program that admits TCP connection requests by source address.

use std::collections::BTreeSet;
use std::net::IpAddr;

use libc::{
    BPF_ABS, BPF_ALU, BPF_B, BPF_JA, BPF_JEQ, BPF_JMP, BPF_JSET, BPF_LD, BPF_MISC, BPF_RET, BPF_W,
    BPF_X, BPF_XOR, SKF_NET_OFF,
};
use socket2::SockFilter;

const BPF_TAX: u32 = 0;
const TCP_FLAGS_OFFSET: u32 = 13;
const TCP_SYN: u32 = 0x02;
/// The bit of the first header byte that is set in IP version 6 and clear in version 4.
const IP_VERSION_6_BIT: u32 = 0x20;
/// A conditional jump skips at most 255 instructions.
const ADDRESSES_PER_BLOCK: usize = 255;

fn create_jump(code: u32, operand: u32, true_offset: usize, false_offset: usize) -> SockFilter {
    SockFilter::new(code as u16, true_offset as u8, false_offset as u8, operand)
}

fn create_statement(code: u32, operand: u32) -> SockFilter {
    create_jump(code, operand, 0, 0)
}

fn load_from_ip_header(width: u32, offset: i32) -> SockFilter {
    create_statement(BPF_LD | width | BPF_ABS, (SKF_NET_OFF + offset) as u32)
}

/// Returns an IPv4 address, or the exclusive or of the four words of an IPv6 address.
fn fold_address(address: &IpAddr) -> u32 {
    match address {
        IpAddr::V4(address) => address.to_bits(),
        IpAddr::V6(address) => {
            (0..4).fold(0, |fold, word| fold ^ (address.to_bits() >> (32 * word)) as u32)
        }
    }
}

/// Accepted sockets inherit the filter, so a segment without SYN passes in three instructions.
pub(super) fn build_filter(addresses: &BTreeSet<IpAddr>) -> Vec<SockFilter> {
    let accept = || create_statement(BPF_RET, u32::MAX);
    let mut program = vec![
        create_statement(BPF_LD | BPF_B | BPF_ABS, TCP_FLAGS_OFFSET),
        create_jump(BPF_JMP | BPF_JSET, TCP_SYN, 1, 0),
        accept(),
        load_from_ip_header(BPF_B, 0),
        create_jump(BPF_JMP | BPF_JSET, IP_VERSION_6_BIT, 2, 0),
        load_from_ip_header(BPF_W, 12),
        create_statement(BPF_JMP | BPF_JA, 10),
        load_from_ip_header(BPF_W, 8),
    ];
    for offset in [12, 16, 20] {
        program.push(create_statement(BPF_MISC | BPF_TAX, 0));
        program.push(load_from_ip_header(BPF_W, offset));
        program.push(create_statement(BPF_ALU | BPF_XOR | BPF_X, 0));
    }
    for block in addresses.iter().map(fold_address).collect::<Vec<_>>().chunks(ADDRESSES_PER_BLOCK)
    {
        for (index, &address) in block.iter().enumerate() {
            program.push(create_jump(BPF_JMP | BPF_JEQ, address, block.len() - index, 0));
        }
        program.extend([create_statement(BPF_JMP | BPF_JA, 1), accept()]);
    }
    program.push(create_statement(BPF_RET, 0));
    program
}

#[cfg(test)]
mod tests {
    use std::net::{Ipv4Addr, SocketAddr, TcpListener};
    use std::time::Duration;

    use socket2::{Domain, SockRef, Socket, Type};

    use super::*;

    #[test]
    fn admits_exactly_the_listed_sources_among_2048_addresses() {
        let create_address = |index: u32| IpAddr::V4(Ipv4Addr::from_bits(0x7f01_0000 + index));
        let addresses = (1..=2048).map(|index| create_address(2 * index)).collect();
        let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).unwrap();
        SockRef::from(&listener).attach_filter(&build_filter(&addresses)).unwrap();
        let connect_from = |index, timeout| {
            let socket = Socket::new(Domain::IPV4, Type::STREAM, None).unwrap();
            socket.bind(&SocketAddr::new(create_address(index), 0).into()).unwrap();
            socket.connect_timeout(&listener.local_addr().unwrap().into(), timeout)
        };
        for index in [2, 510, 512, 4096] {
            connect_from(index, Duration::from_secs(30)).unwrap();
        }
        for index in [1, 511, 4098] {
            connect_from(index, Duration::from_millis(100)).unwrap_err();
        }
    }
}
