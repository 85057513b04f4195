//! A node behind a TCP proxy that stalls or damages what its peers send to it.

use std::sync::Arc;

use respare_transfer::TransferConfig;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::watch;

use crate::common::{END_TIMEOUT, Node, RUNTIME, bind_loopback};

/// Each fault applies at an offset of the bytes that one connection carries to the node.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Fault {
    None,
    /// Holds all further bytes until the fault changes.
    Stall(usize),
    FlipBit(usize),
    Disconnect(usize),
}

pub struct Proxy {
    fault: watch::Sender<Fault>,
    injected_count: Arc<watch::Sender<usize>>,
}

impl Proxy {
    pub fn start_node(fault: Fault) -> (Node, Self) {
        let (front, back) = (bind_loopback(), bind_loopback());
        let (address, back_address) = (front.local_addr().unwrap(), back.local_addr().unwrap());
        let proxy = Self { fault: watch::Sender::new(fault), injected_count: Arc::default() };
        let (fault, injected_count) = (proxy.fault.subscribe(), Arc::clone(&proxy.injected_count));
        front.set_nonblocking(true).unwrap();
        RUNTIME.spawn(async move {
            let front = TcpListener::from_std(front).unwrap();
            while let Ok((client, _)) = front.accept().await
                && let Ok(server) = TcpStream::connect(back_address).await
            {
                tokio::spawn(forward_bytes(client, server, fault.clone(), injected_count.clone()));
            }
        });
        (Node::start_with(TransferConfig::default(), address, back), proxy)
    }

    pub fn set_fault(&self, fault: Fault) {
        self.fault.send_replace(fault);
    }

    pub fn wait_for_injection(&self) {
        let mut injected_count = self.injected_count.subscribe();
        let injection = injected_count.wait_for(|&count| count > 0);
        let result = RUNTIME.block_on(async { tokio::time::timeout(END_TIMEOUT, injection).await });
        assert!(matches!(result, Ok(Ok(_))), "no connection reached the offset of the fault");
    }
}

async fn forward_bytes(
    mut client: TcpStream,
    mut server: TcpStream,
    mut fault: watch::Receiver<Fault>,
    injected_count: Arc<watch::Sender<usize>>,
) -> std::io::Result<u64> {
    let ((mut client_reader, mut client_writer), (mut server_reader, mut server_writer)) =
        (client.split(), server.split());
    let forward_to_server = async {
        let (mut buffer, mut start) = (vec![0; 64 << 10], 0);
        while let length @ 1.. = client_reader.read(&mut buffer).await? {
            let current = *fault.borrow();
            if let Fault::Stall(offset) | Fault::FlipBit(offset) | Fault::Disconnect(offset) =
                current
                && (start..start + length).contains(&offset)
            {
                injected_count.send_modify(|count| *count += 1);
                match current {
                    Fault::FlipBit(_) => buffer[offset - start] ^= 0x80,
                    Fault::Stall(_) => _ = fault.wait_for(|&next| next != current).await.is_ok(),
                    _ => break,
                }
            }
            server_writer.write_all(&buffer[..length]).await?;
            start += length;
        }
        Ok(0)
    };
    tokio::select! {
        result = forward_to_server => result,
        result = tokio::io::copy(&mut server_reader, &mut client_writer) => result,
    }
}
