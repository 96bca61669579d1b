use std::time::Duration;

use weir_host::{Host, Inbox, Outbox};

use super::*;

async fn pair(host: &Host) -> (Rc<dyn Stream>, Rc<dyn Stream>) {
    let scratch = tempfile::tempdir().unwrap();
    let path = scratch.path().join("socket").display().to_string();
    let listener = host.listen(&path).unwrap();
    (host.connect(&path).await.unwrap(), listener.accept().await.unwrap())
}

async fn say(stream: &dyn Stream, words: &[u8]) {
    std::future::poll_fn(|cx| stream.poll_write(cx, &[IoSlice::new(words)])).await.unwrap();
}

#[test]
fn a_stream_that_moves_between_threads_loses_nothing() {
    let scenario = async |host: Host| {
        let (near, mut far) = pair(&host).await;
        let thread = host.start_thread("other", |_| Rc::new(())).unwrap();
        for round in 0..200u8 {
            say(&*near, &[round]).await;
            let there = far.detach().unwrap();
            let echoed = thread.call(async |_| {
                let far = there.attach().unwrap();
                let heard = Inbox::new(far.clone()).take(1).await.unwrap();
                say(&*far, &heard).await;
                far.detach().unwrap()
            });
            far = echoed.await.unwrap().attach().unwrap();
            assert_eq!(Inbox::new(near.clone()).take(1).await.unwrap(), [round][..]);
        }
        drop(far.detach());
        assert!(Inbox::new(near).take(1).await.is_err());
    };
    crate::run(scenario).unwrap();
}

#[test]
fn a_hang_up_is_seen_without_a_turn_of_the_event_loop() {
    let scenario = async |host| {
        let (near, far) = pair(&host).await;
        say(&*far, b"unread").await;
        assert!(!near.peer_has_closed());
        drop(far);
        assert!(near.peer_has_closed());
    };
    crate::run(scenario).unwrap();
}

#[test]
fn an_end_that_comes_together_with_the_last_bytes_is_not_missed() {
    let scenario = async |host| {
        let (near, far) = pair(&host).await;
        say(&*far, b"last").await;
        drop(far);
        let mut inbox = Inbox::new(near);
        assert_eq!(inbox.take(4).await.unwrap(), b"last"[..]);
        assert!(inbox.take(1).await.is_err());
    };
    crate::run(scenario).unwrap();
}

#[test]
fn nothing_is_missed_that_arrives_during_large_sends() {
    const ROUNDS: u8 = 100;
    let scenario = async |host: Host| {
        let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        let near = host.connect(&listener.local_addr().unwrap().to_string()).await.unwrap();
        let (mut far, _) = listener.accept().unwrap();
        let question = |round: u8| vec![round; if round.is_multiple_of(7) { 100 << 10 } else { 28 }];
        let asker = std::thread::spawn(move || {
            let mut half_an_answer = vec![0; 1 << 20];
            for round in 0..ROUNDS {
                io::Write::write_all(&mut far, &question(round)).unwrap();
                for _ in 0..2.min(round + 1) {
                    io::Read::read_exact(&mut far, &mut half_an_answer).unwrap();
                }
            }
            far.shutdown(std::net::Shutdown::Write).unwrap();
            io::copy(&mut far, &mut io::sink()).unwrap();
        });
        let (mut inbox, outbox) = (Inbox::new(near.clone()), Rc::new(Outbox::default()));
        let (pumped, writing) = (outbox.clone(), near.clone());
        host.spawn(async move { _ = pumped.pump(&*writing).await });
        for question in (0..ROUNDS).map(question) {
            assert!(inbox.take(question.len()).await.unwrap() == question);
            outbox.push(vec![0; 2 << 20].into());
        }
        assert_eq!(inbox.take(1).await.unwrap_err().kind(), io::ErrorKind::UnexpectedEof);
        outbox.drained_to(0).await;
        near.close();
        asker.join().unwrap();
    };
    crate::run(scenario).unwrap();
}

#[test]
fn sends_that_are_handed_off_are_no_sign_that_the_peer_reads() {
    let scenario = async |host| {
        let ((near, far), outbox) = (pair(&host).await, Rc::new(Outbox::default()));
        let (pumped, writing) = (outbox.clone(), near.clone());
        host.spawn(async move { _ = pumped.pump(&*writing).await });
        for _ in 0..10 {
            relief::relieve(true);
            outbox.push(Bytes::from_static(b"ping"));
            outbox.drained_to(0).await;
        }
        assert_eq!(outbox.times_unblocked(), 0);
        outbox.push(vec![0; 32 << 20].into());
        while !near.is_full() {
            host.sleep(Duration::from_millis(1)).await;
        }
        assert_eq!(outbox.times_unblocked(), 0);
        Inbox::new(far).take(32 << 20).await.unwrap();
        assert!(outbox.times_unblocked() > 0);
    };
    crate::run(scenario).unwrap();
}

#[test]
fn a_full_loop_loses_and_reorders_nothing_in_either_direction() {
    let scenario = async |host: Host| {
        let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        let near = host.connect(&listener.local_addr().unwrap().to_string()).await.unwrap();
        let (far, _) = listener.accept().unwrap();
        far.set_nodelay(true).unwrap();
        std::thread::spawn(move || io::copy(&mut &far, &mut &far));
        let (mut inbox, outbox) = (Inbox::new(near.clone()), Rc::new(Outbox::default()));
        let (pumped, sender) = (outbox.clone(), host.clone());
        host.spawn(async move { _ = pumped.pump(&*near).await });
        let sizes = [28, 4096, 1, 20 << 10, 200 << 10, 4096, 100 << 10];
        let parts = (0..1000).map(move |nth| Bytes::from(vec![nth as u8; sizes[nth % sizes.len()]]));
        let sent = parts.clone().zip(0..);
        host.spawn(async move {
            for (part, nth) in sent {
                relief::relieve(nth % 50 < 40);
                outbox.push(part);
                if nth % 5 == 0 { outbox.drained_to(0).await } else { sender.yield_now().await }
            }
        });
        for part in parts {
            assert!(inbox.take(part.len()).await.unwrap() == part);
        }
    };
    crate::run(scenario).unwrap();
}

#[test]
fn large_and_small_sends_arrive_in_order_through_a_socket_that_keeps_filling() {
    let scenario = async |host| {
        let (near, far) = pair(&host).await;
        let mut inbox = Inbox::new(far);
        let outbox = Rc::new(Outbox::default());
        let pumped = outbox.clone();
        host.spawn(async move { pumped.pump(&*near).await.unwrap() });
        for burst in [&[10, 9 << 20, 1, 300 << 10][..], &[7], &[200 << 10; 60], &[4096; 3000]] {
            let parts = burst.iter().enumerate().map(|(nth, &bytes)| Bytes::from(vec![nth as u8; bytes]));
            parts.clone().for_each(|part| outbox.push(part));
            host.sleep(Duration::from_millis(20)).await;
            for part in parts {
                assert!(inbox.take(part.len()).await.unwrap() == part);
            }
        }
        outbox.close();
        assert!(inbox.take(1).await.is_err());
    };
    crate::run(scenario).unwrap();
}
