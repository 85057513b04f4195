//! The variables in which a wrapper script or the program has told MPI the name or an address of its host.
//!
//! A restored process keeps all its values, since they are its memory. MPI starts anew, and gets those of
//! the new host: with the first one's it would advertise an address at which no rank listens.

use std::ffi::{CStr, CString};
use std::net::{IpAddr, Ipv4Addr};

use respare_rank_ipc::{HostProperty, HostVariable};

type HostValues = Vec<(HostProperty, String)>;

fn list_addresses() -> Vec<(String, IpAddr)> {
    let (mut first, mut addresses) = (std::ptr::null_mut(), Vec::new());
    // SAFETY: the list is valid until it is freed, and each address has the type of its family.
    unsafe {
        if libc::getifaddrs(&mut first) != 0 {
            return addresses;
        }
        for entry in std::iter::successors(first.as_ref(), |entry| entry.ifa_next.as_ref()) {
            let address = match entry.ifa_addr.as_ref().map(|it| it.sa_family.into()) {
                Some(libc::AF_INET) => {
                    let bits = (*entry.ifa_addr.cast::<libc::sockaddr_in>()).sin_addr.s_addr;
                    Ipv4Addr::from(bits.to_ne_bytes()).into()
                }
                Some(libc::AF_INET6) => {
                    (*entry.ifa_addr.cast::<libc::sockaddr_in6>()).sin6_addr.s6_addr.into()
                }
                _ => continue,
            };
            addresses.push((CStr::from_ptr(entry.ifa_name).to_string_lossy().into(), address));
        }
        libc::freeifaddrs(first);
    }
    addresses
}

fn list_host_values() -> HostValues {
    let name = rustix::system::uname().nodename().to_string_lossy().into_owned();
    let short_name = name.split('.').next().unwrap_or_default().into();
    let addresses = list_addresses().into_iter().filter(|(_, address)| !address.is_loopback());
    let addresses = addresses.map(|(interface, address)| {
        (HostProperty::Address { interface, is_ipv6: address.is_ipv6() }, address.to_string())
    });
    [(HostProperty::Name, name), (HostProperty::ShortName, short_name)]
        .into_iter()
        .chain(addresses)
        .collect()
}

/// Replaces each element of the list `value` that is `old`, alone or with a domain, a port or a prefix length.
fn replace_elements(value: &str, old: &str, new: &str) -> String {
    let replace_element = |element: &str| match element.strip_prefix(old) {
        Some(rest) if rest.is_empty() || rest.starts_with(['.', ':', '/']) => [new, rest].concat(),
        _ => element.into(),
    };
    Vec::from_iter(value.split(',').map(replace_element)).join(",")
}

/// Examines those of `variables` whose values differ from those in `launch_variables`.
pub fn find_host_variables(
    variables: &[CString],
    launch_variables: &[CString],
) -> Vec<HostVariable> {
    let changed_variables = variables.iter().filter(|it| !launch_variables.contains(it));
    let changed_variables = changed_variables.filter_map(|it| it.to_str().ok()?.split_once('='));
    let host_values = std::cell::LazyCell::new(list_host_values);
    let mut results = Vec::new();
    for (name, value) in changed_variables {
        let mut value = value.to_owned();
        for (property, first_value) in host_values.iter() {
            let rest = replace_elements(&value, first_value, "");
            if std::mem::replace(&mut value, rest) != value {
                let (name, property, first_value) =
                    (name.into(), property.clone(), first_value.clone());
                results.push(HostVariable { name, property, first_value });
            }
        }
    }
    results
}

/// Returns `value`, that of `variable`, for this host, if that differs.
pub fn find_current_value(variable: &HostVariable, value: &str) -> Option<String> {
    let host_values = list_host_values();
    let mut candidates = host_values.iter().filter(|(other, _)| *other == variable.property);
    // An interface can have several addresses.
    let is_other_host = candidates.clone().all(|(_, value)| *value != variable.first_value);
    let (_, new_value) = candidates.next().filter(|_| is_other_host)?;
    Some(replace_elements(value, &variable.first_value, new_value))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_whole_elements_are_replaced() {
        let value = "10.0.0.1/32,10.0.0.12,ib0,10.0.0.1:80,10.0.0.1";
        assert_eq!(replace_elements(value, "10.0.0.1", "new"), "new/32,10.0.0.12,ib0,new:80,new");
        assert_eq!(replace_elements("n1.site,n10,/tmp/n1", "n1", "n2"), "n2.site,n10,/tmp/n1");
    }
}
