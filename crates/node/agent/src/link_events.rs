//! The kernel's notifications that an interface has lost its link or an address; see rtnetlink(7).

use std::ffi::c_int;
use std::io;
use std::os::fd::OwnedFd;

use rustix::io::Errno;
use rustix::net::netlink::SocketAddrNetlink;
use rustix::net::{AddressFamily, RecvFlags, SocketFlags, SocketType, bind, netdevice, recv};
use tokio::io::Interest;
use tokio::io::unix::AsyncFd;

/// Of `nlmsghdr::nlmsg_type`.
const TYPE_OFFSET: usize = 4;
/// Of the interface's index, in both `ifinfomsg` and `ifaddrmsg`.
const INDEX_OFFSET: usize = size_of::<libc::nlmsghdr>() + 4;
/// Of `ifinfomsg::ifi_flags`.
const FLAGS_OFFSET: usize = INDEX_OFFSET + 4;

pub(crate) struct LinkEvents(AsyncFd<OwnedFd>);

impl LinkEvents {
    pub fn subscribe() -> io::Result<Self> {
        let flags = SocketFlags::CLOEXEC | SocketFlags::NONBLOCK;
        let socket =
            rustix::net::socket_with(AddressFamily::NETLINK, SocketType::RAW, flags, None)?;
        let groups = libc::RTMGRP_LINK | libc::RTMGRP_IPV4_IFADDR | libc::RTMGRP_IPV6_IFADDR;
        bind(&socket, &SocketAddrNetlink::new(0, groups as u32))?;
        // SAFETY: the `AsyncFd` owns the descriptor, which nothing else closes or replaces.
        Ok(Self(unsafe { AsyncFd::register_with_interest(socket, Interest::READABLE) }?))
    }

    /// Waits until an interface or an address changes in any way. Call `take_lost_interfaces` next.
    pub async fn wait_for_change(&self) {
        // It fails only while the runtime shuts down.
        self.0.readable().await.iter_mut().for_each(|guard| guard.clear_ready());
    }

    /// Returns the names of the interfaces that have had such a loss since the previous call.
    pub fn take_lost_interfaces(&self) -> Vec<String> {
        let mut names = Vec::new();
        // Each notification is one datagram, whose attributes are discarded.
        let mut message = [0; FLAGS_OFFSET + 4];
        // After an overflow, the queue still has the earlier notifications.
        while let Ok(_) | Err(Errno::NOBUFS) = recv(&self.0, &mut message, RecvFlags::empty()) {
            let read_word = |offset: usize| {
                u32::from_ne_bytes(message[offset..][..4].try_into().expect("it has 4 bytes"))
            };
            let is_lost = match u16::from_ne_bytes([message[TYPE_OFFSET], message[TYPE_OFFSET + 1]])
            {
                libc::RTM_NEWLINK => read_word(FLAGS_OFFSET) as c_int & libc::IFF_RUNNING == 0,
                kind => kind == libc::RTM_DELADDR,
            };
            if is_lost {
                names.extend(netdevice::index_to_name(&self.0, read_word(INDEX_OFFSET)));
            }
        }
        names
    }
}

#[cfg(test)]
mod tests {
    use std::process::Command;

    use super::*;

    fn run_ip_commands(commands: &[&str]) {
        for arguments in commands {
            assert!(Command::new("ip").args(arguments.split(' ')).status().unwrap().success());
        }
    }

    #[tokio::test]
    async fn privileged_loss_that_has_ended_is_reported_once() {
        // SAFETY: the call takes an integer, and affects only this thread and its children.
        assert_eq!(unsafe { libc::unshare(libc::CLONE_NEWNET) }, 0);
        run_ip_commands(&["link set lo up"]);
        let events = LinkEvents::subscribe().unwrap();
        run_ip_commands(&["link set lo mtu 9000", "address add 10.0.0.1/24 dev lo"]);
        assert_eq!(events.take_lost_interfaces(), [""; 0]);
        run_ip_commands(&["address delete 10.0.0.1/24 dev lo", "address add 10.0.0.1/24 dev lo"]);
        events.wait_for_change().await;
        assert_eq!(events.take_lost_interfaces(), ["lo"]);
        run_ip_commands(&["link set lo down", "link set lo up"]);
        assert!(events.take_lost_interfaces().contains(&"lo".to_owned()));
        assert_eq!(events.take_lost_interfaces(), [""; 0]);
    }
}
