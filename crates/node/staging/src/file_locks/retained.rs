//! Keeps the locks of a generation that has ended until its successor's ranks have resumed.

use super::proxy::Proxy;

#[derive(Default)]
pub struct RetainedProxies {
    proxies: Vec<Proxy>,
    /// Whether a proxy of this generation has adopted locks.
    pub has_transferred: bool,
}

impl RetainedProxies {
    pub fn add_proxy(&mut self, mut proxy: Proxy) {
        proxy.release_within_job();
        if proxy.has_published_lock() {
            self.proxies.push(proxy);
        }
    }

    /// Gives `proxy` the retained locks of its published file. An unlock would admit a waiting process.
    pub fn transfer_locks(&mut self, proxy: &mut Proxy) {
        let is_same_file = |other: &Proxy| other.published_inode == proxy.published_inode;
        if let Some(index) = self.proxies.iter().position(is_same_file) {
            proxy.adopt_locks(self.proxies.swap_remove(index));
            self.has_transferred = true;
        }
    }
}
