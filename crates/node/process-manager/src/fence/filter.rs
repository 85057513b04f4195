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
/// A filter has at most 4,096 instructions, and must fit in `net.core.optmem_max`, which is 20 KiB
/// before Linux 6.9. A larger job lists the hosts that have left it, which its other workers know.
const MAX_ALLOWED_ADDRESS_COUNT: usize = 512;

fn create_jump(code: u32, operand: u32, true_offset: usize, false_offset: usize) -> SockFilter {
    SockFilter::new(code as u16, true_offset as u8, false_offset as u8, operand)
}

fn create_statement(code: u32, operand: u32) -> SockFilter {
    create_jump(code, operand, 0, 0)
}

fn load_from_ip_header(width: u32, offset: i32) -> SockFilter {
    create_statement(BPF_LD | width | BPF_ABS, (SKF_NET_OFF + offset) as u32)
}

/// Which connection requests a filter admits. Its addresses are results of [`fold_address`].
enum Policy<'a> {
    Allow(&'a BTreeSet<u32>),
    Deny(&'a BTreeSet<u32>),
}

/// Returns an IPv4 address, or the exclusive or of the four words of an IPv6 address.
pub(super) fn fold_address(address: &IpAddr) -> u32 {
    match address {
        IpAddr::V4(address) => address.to_bits(),
        IpAddr::V6(address) => {
            (0..4).fold(0, |fold, word| fold ^ (address.to_bits() >> (32 * word)) as u32)
        }
    }
}

/// Returns the filter for a job with the `current` addresses, whose ranks have also run at the
/// `former` ones. One that is too long for the kernel is empty, so that it is refused as a whole.
pub(super) fn build_job_filter(current: &BTreeSet<u32>, former: &BTreeSet<u32>) -> Vec<SockFilter> {
    let filter = apply_job_policy(current, former, build_filter);
    if filter.len() <= libc::BPF_MAXINSNS as usize { filter } else { Vec::new() }
}

/// Returns the policy of [`build_job_filter`] as 1 to allow or 0 to deny, and then the addresses.
pub(super) fn encode_job_policy(current: &BTreeSet<u32>, former: &BTreeSet<u32>) -> Vec<u32> {
    apply_job_policy(current, former, |policy| match policy {
        Policy::Allow(addresses) => [&1].into_iter().chain(addresses).copied().collect(),
        Policy::Deny(addresses) => [&0].into_iter().chain(addresses).copied().collect(),
    })
}

fn apply_job_policy<R>(
    current: &BTreeSet<u32>,
    former: &BTreeSet<u32>,
    convert: impl FnOnce(Policy<'_>) -> R,
) -> R {
    match current.len() <= MAX_ALLOWED_ADDRESS_COUNT {
        true => convert(Policy::Allow(current)),
        false => convert(Policy::Deny(&(former - current))),
    }
}

/// Accepted sockets inherit the filter, so a segment without SYN passes in three instructions.
fn build_filter(policy: Policy<'_>) -> Vec<SockFilter> {
    let (addresses, listed_result) = match policy {
        Policy::Allow(addresses) => (addresses, u32::MAX),
        Policy::Deny(addresses) => (addresses, 0),
    };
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
    for block in Vec::from_iter(addresses).chunks(ADDRESSES_PER_BLOCK) {
        for (index, &&address) in block.iter().enumerate() {
            program.push(create_jump(BPF_JMP | BPF_JEQ, address, block.len() - index, 0));
        }
        program.extend([
            create_statement(BPF_JMP | BPF_JA, 1),
            create_statement(BPF_RET, listed_result),
        ]);
    }
    program.push(create_statement(BPF_RET, !listed_result));
    program
}

#[cfg(test)]
mod tests {
    use std::net::{Ipv4Addr, SocketAddr, TcpListener};
    use std::time::Duration;

    use socket2::{Domain, SockRef, Socket, Type};

    use super::*;

    fn create_address(index: u32) -> IpAddr {
        IpAddr::V4(Ipv4Addr::from_bits(0x7f01_0000 + index))
    }

    fn list_addresses(indexes: impl Iterator<Item = u32>) -> BTreeSet<u32> {
        indexes.map(|index| fold_address(&create_address(index))).collect()
    }

    fn check_sources(filter: &[SockFilter], admitted_indexes: &[u32], dropped_indexes: &[u32]) {
        let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).unwrap();
        SockRef::from(&listener).attach_filter(filter).unwrap();
        let connect_from = |index, timeout| {
            let socket = Socket::new(Domain::IPV4, Type::STREAM, None).unwrap();
            socket.bind(&SocketAddr::new(create_address(index), 0).into()).unwrap();
            socket.connect_timeout(&listener.local_addr().unwrap().into(), timeout)
        };
        for &index in admitted_indexes {
            connect_from(index, Duration::from_secs(30)).unwrap();
        }
        for &index in dropped_indexes {
            connect_from(index, Duration::from_millis(100)).unwrap_err();
        }
    }

    #[test]
    fn small_job_admits_only_its_hosts() {
        let current = list_addresses((1..=MAX_ALLOWED_ADDRESS_COUNT as u32).map(|index| 2 * index));
        check_sources(
            &build_job_filter(&current, &BTreeSet::new()),
            &[2, 510, 512, 1024],
            &[1, 511, 1026],
        );
    }

    #[test]
    fn large_job_drops_its_former_hosts() {
        let (current, former) = (list_addresses(1..=10_000), list_addresses(9_999..=10_300));
        check_sources(&build_job_filter(&current, &former), &[1, 10_000], &[10_001, 10_300]);
    }
}
