//! The handshake admits exactly the intended peers.

use respare_net::{Accepted, ConnectError, Dialer, Endpoint, Secret, Service, frame};
use respare_types::{Incarnation, JobId, Peer};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::sync::mpsc::{UnboundedReceiver, unbounded_channel};

fn start_server() -> (Peer, UnboundedReceiver<Accepted>) {
    let endpoint = Endpoint::bind_loopback(Secret::from_bytes(b"secret\r\n")).unwrap();
    let dialer = endpoint.get_dialer();
    dialer.set_job(JobId(1));
    let (sender, receiver) = unbounded_channel();
    tokio::spawn(endpoint.serve(move |accepted| sender.send(accepted).unwrap()));
    (dialer.get_local_peer(), receiver)
}

fn create_client(secret: &[u8], job: u64) -> Dialer {
    let dialer = Dialer::new(Secret::from_bytes(secret), ([127, 0, 0, 1], 1).into());
    dialer.set_job(JobId(job));
    dialer
}

#[tokio::test]
async fn delivers_frames_after_the_handshake() {
    let (server, mut receiver) = start_server();
    let client = create_client(b"secret", 1);
    let mut stream = client.connect(server, Service::Transfer).await.unwrap();
    frame::write_frame(&mut stream, "payload").await.unwrap();
    stream.write_all(&u32::MAX.to_le_bytes()).await.unwrap();

    let accepted = receiver.recv().await.unwrap();
    assert_eq!((accepted.peer, accepted.service), (client.get_local_peer(), Service::Transfer));
    let mut stream = tokio::net::TcpStream::from_std(accepted.stream).unwrap();
    assert_eq!(frame::read_frame::<String>(&mut stream).await.unwrap(), "payload");
    let error = frame::read_frame::<String>(&mut stream).await.unwrap_err();
    assert!(error.to_string().contains("exceeds the limit"), "{error}");
}

#[tokio::test]
async fn refuses_another_secret_job_incarnation_or_version() {
    let (server, mut receiver) = start_server();
    let result = create_client(b"other", 1).connect(server, Service::Control).await;
    assert!(matches!(result, Err(ConnectError::WrongSecret)));
    let result = create_client(b"secret", 2).connect(server, Service::Control).await;
    assert!(matches!(result, Err(ConnectError::WrongJob)));
    let predecessor = Peer { incarnation: Incarnation(0), ..server };
    let result = create_client(b"secret", 1).connect(predecessor, Service::Control).await;
    assert!(matches!(result, Err(ConnectError::WrongIncarnation)));

    let mut stream = tokio::net::TcpStream::connect(server.address).await.unwrap();
    let mut greeting = [0; 28];
    stream.read_exact(&mut greeting).await.unwrap();
    greeting[8] += 1;
    stream.write_all(&greeting).await.unwrap();
    assert_eq!(stream.read(&mut [0]).await.unwrap(), 0, "the server closes the connection");
    assert!(receiver.try_recv().is_err());
}
