//! The time at which the kernel has received a message, whenever a thread reads it.

use std::io;
use std::mem::MaybeUninit;
use std::os::fd::AsRawFd;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use socket2::{MaybeUninitSlice, MsgHdrMut, SockRef};
use tokio::io::Interest;
use tokio::net::TcpStream;

/// The only control message that a data-plane socket receives.
#[repr(C)]
struct TimestampMessage {
    header: libc::cmsghdr,
    time: libc::timespec,
}

pub fn set_timestamping(socket: &TcpStream, is_enabled: bool) -> io::Result<()> {
    let (value, length) = (libc::c_int::from(is_enabled), size_of::<libc::c_int>() as u32);
    let (level, name) = (libc::SOL_SOCKET, libc::SO_TIMESTAMPNS);
    // SAFETY: the kernel reads `length` bytes of `value`.
    match unsafe {
        libc::setsockopt(socket.as_raw_fd(), level, name, (&raw const value).cast(), length)
    } {
        0 => Ok(()),
        _ => Err(io::Error::last_os_error()),
    }
}

/// Waits for the next byte without reading it. Returns the current time if that byte has no
/// timestamp, because it has preceded `set_timestamping`.
pub async fn wait_for_arrival(socket: &TcpStream) -> io::Result<SystemTime> {
    let peek_timestamp = || {
        let mut byte = [MaybeUninit::uninit()];
        let mut control = [MaybeUninit::new(0u8); size_of::<TimestampMessage>()];
        let buffers = &mut [MaybeUninitSlice::new(&mut byte)];
        let mut message = MsgHdrMut::new().with_buffers(buffers).with_control(&mut control);
        SockRef::from(socket).recvmsg(&mut message, libc::MSG_PEEK)?;
        // SAFETY: `control` is initialized and has this size, and any bits are valid integers.
        let TimestampMessage { header, time } =
            unsafe { control.as_ptr().cast::<TimestampMessage>().read_unaligned() };
        Ok(match (header.cmsg_level, header.cmsg_type) {
            (libc::SOL_SOCKET, libc::SCM_TIMESTAMPNS) => {
                UNIX_EPOCH + Duration::new(time.tv_sec as u64, time.tv_nsec as u32)
            }
            _ => SystemTime::now(),
        })
    };
    socket.async_io(Interest::READABLE, peek_timestamp).await
}

#[cfg(test)]
mod tests {
    use tokio::io::{AsyncReadExt, AsyncWriteExt};
    use tokio::net::TcpListener;

    use super::*;

    #[tokio::test]
    async fn the_time_precedes_the_read() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let mut sender = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
        let (mut receiver, _) = listener.accept().await.unwrap();
        set_timestamping(&receiver, true).unwrap();
        // The kernel enables timestamps asynchronously.
        for _ in 0..10_000 {
            let sending_time = SystemTime::now();
            sender.write_u8(7).await.unwrap();
            receiver.peek(&mut [0]).await.unwrap();
            tokio::time::sleep(Duration::from_millis(1)).await;
            let reading_time = SystemTime::now();
            let arrival_time = wait_for_arrival(&receiver).await.unwrap();
            assert_eq!(receiver.read_u8().await.unwrap(), 7);
            if (sending_time..reading_time).contains(&arrival_time) {
                return;
            }
        }
        panic!("no message has got a timestamp");
    }
}
