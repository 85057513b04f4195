use std::time::Duration;

use futures::future::join_all;
use respare_net::exchange::Exchange;
use respare_net::{Endpoint, Secret};
use respare_types::Generation;
use tokio::task::JoinHandle;
use tokio::time::timeout;

/// Starts one worker for each element of `generations`.
fn start_workers(generations: &[u64]) -> (Vec<Exchange>, Vec<JoinHandle<std::io::Result<()>>>) {
    let secret = Secret::from_bytes(b"exchange test");
    let endpoints: Vec<_> =
        generations.iter().map(|_| Endpoint::bind_loopback(secret.clone()).unwrap()).collect();
    let workers: Vec<_> =
        endpoints.iter().map(|endpoint| endpoint.get_dialer().get_local_peer()).collect();
    let start_worker = |(index, endpoint): (usize, Endpoint)| {
        let generation = Generation(generations[index]);
        let exchange = Exchange::new(
            endpoint.get_dialer(),
            generation,
            index as u32,
            workers.clone(),
            std::time::Duration::from_secs(2),
        );
        let acceptor = exchange.clone();
        (exchange, tokio::spawn(endpoint.serve(move |accepted| acceptor.accept(accepted))))
    };
    endpoints.into_iter().enumerate().map(start_worker).unzip()
}

fn create_data(key: &str, worker_index: u32) -> Vec<u8> {
    format!("{key} {worker_index}").repeat(worker_index as usize % 5).into_bytes()
}

async fn check_allgather(exchange: &Exchange, key: &str) {
    let data = create_data(key, exchange.get_worker_index());
    let expected: Vec<_> =
        (0..exchange.get_workers().len() as u32).map(|index| create_data(key, index)).collect();
    assert_eq!(exchange.allgather(key, data).await.unwrap(), expected);
}

#[tokio::test]
async fn overlapping_keys_reach_every_worker_at_each_tree_depth() {
    for worker_count in [1, 2, 17, 18, 280] {
        let (exchanges, servers) = start_workers(&vec![3; worker_count]);
        join_all(exchanges.iter().map(|exchange| {
            let mut keys = ["a", "b", "c"];
            keys.rotate_left(exchange.get_worker_index() as usize % 3);
            join_all(keys.map(|key| check_allgather(exchange, key)))
        }))
        .await;
        servers.iter().for_each(JoinHandle::abort);
    }
}

#[tokio::test]
async fn message_reaches_only_its_recipient() {
    for worker_count in [1, 18, 280] {
        let (exchanges, servers) = start_workers(&vec![3; worker_count]);
        let get_recipient = |index: usize| (index * 7 / 2 % worker_count) as u32;
        join_all(exchanges.iter().enumerate().map(|(index, exchange)| async move {
            let messages = vec![(get_recipient(index), index.to_be_bytes().into())];
            let mut results =
                exchange.allgather_with_messages("key", vec![1], messages).await.unwrap();
            let mut messages = results.split_off(worker_count);
            messages.sort();
            let senders = (0..worker_count).filter(|&sender| get_recipient(sender) == index as u32);
            assert_eq!(
                messages,
                Vec::from_iter(senders.map(|sender| sender.to_be_bytes().to_vec()))
            );
            assert_eq!(results, vec![vec![1]; worker_count]);
        }))
        .await;
        servers.iter().for_each(JoinHandle::abort);
    }
}

#[tokio::test]
async fn equal_contributions_arrive_once() {
    let (exchanges, _servers) = start_workers(&[0; 280]);
    let calls = exchanges.iter().map(|exchange| {
        exchange.allgather_distinct("key", vec![(exchange.get_worker_index() / 139) as u8])
    });
    for result in join_all(calls).await {
        let mut values = result.unwrap().concat();
        values.sort_unstable();
        assert_eq!(values, [0, 1, 2]);
    }
}

#[tokio::test]
async fn cancelled_call_does_not_disturb_the_next_key() {
    let (exchanges, _servers) = start_workers(&[0, 0, 0]);
    let incomplete = exchanges[1].allgather("cancelled", vec![1]);
    assert!(timeout(Duration::from_millis(50), incomplete).await.is_err());
    join_all(exchanges.iter().map(|exchange| check_allgather(exchange, "next"))).await;
}

#[tokio::test]
async fn worker_of_another_generation_is_refused() {
    let (exchanges, _servers) = start_workers(&[1, 0]);
    tokio::select! {
        result = exchanges[0].allgather("key", vec![]) => panic!("the root returned {result:?}"),
        result = exchanges[1].allgather("key", vec![]) => {
            assert_eq!(result.unwrap_err().worker_index, 0);
        }
    }
}

#[tokio::test]
async fn discarded_error_of_an_allgather_is_reported() {
    let (exchanges, _servers) = start_workers(&[1, 0]);
    let _ = exchanges[1].allgather("key", vec![]).await;
    let failure = timeout(Duration::from_secs(60), exchanges[1].wait_for_failure()).await;
    assert_eq!(failure.unwrap().worker_index, 0);
}

#[tokio::test]
async fn one_contribution_can_exceed_the_frame_limit() {
    let (exchanges, _servers) = start_workers(&[0, 0]);
    let data = [vec![1], b"0123456".repeat(respare_net::frame::MAX_FRAME_BYTES / 6)];
    let calls =
        exchanges.iter().zip(&data).map(|(exchange, data)| exchange.allgather("key", data.clone()));
    for result in join_all(calls).await {
        assert!(result.unwrap() == data);
    }
}
