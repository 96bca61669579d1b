//! What movers rely on, from a folder and from a real S3 server.

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use bytes::Bytes;
use futures::future::join_all;
use futures::{StreamExt, stream};
use tempfile::TempDir;
use weir_host::bucket::{AccessKey, Address, Bucket, Pending};

use super::s3::S3;

/// S3 lists 1,000 at a time.
const MANY: usize = 1010;

fn with_bucket(address: &Address, timeout: Duration, work: impl AsyncFnOnce(&dyn Bucket)) {
    let bucket = weir_buckets::opener(timeout).unwrap()(address).unwrap();
    weir_linux::run(async |_| work(&*bucket).await).unwrap();
}

/// A shipment is tried again too, after a request that has failed.
async fn surely<'a, T>(request: impl Fn() -> Pending<'a, T>) -> T {
    let mut failures = Vec::new();
    loop {
        match request().await {
            Ok(answer) => return answer,
            Err(why) => failures.push(why),
        }
        assert!(failures.len() < 10, "{failures:?}");
    }
}

async fn keeps_its_contract(bucket: &dyn Bucket) {
    let get = |path: &'static str| surely(move || bucket.get(path.into()));
    assert_eq!((get("a/one").await, surely(|| bucket.list("a".into())).await), (None, Vec::new()));
    let create = |nth: u8| surely(move || bucket.create("a/one".into(), vec![nth].into()));
    let wins = join_all((0..16).map(create)).await;
    let first = get("a/one").await.unwrap();
    // One whose answer was lost is told that it has lost too.
    assert!(wins.into_iter().zip(0..).all(|(has_won, nth)| !has_won || first == [nth][..]));
    assert!(!create(99).await && get("a/one").await == Some(first));

    surely(|| bucket.put("a/one".into(), Bytes::new())).await;
    assert!(!create(99).await && get("a/one").await == Some(Bytes::new()));
    for _ in 0..2 {
        surely(|| bucket.delete("a/one".into())).await;
    }
    assert_eq!(get("a/one").await, None);

    let paths = Vec::from_iter((0..MANY).map(|nth| format!("many/{}/{nth:04}", nth / 500)));
    let put = |path: String| surely(move || bucket.put(path.clone(), "abc".into()));
    stream::iter(paths.clone())
        .chain(stream::iter(["many-more/x".into()]))
        .for_each_concurrent(32, put)
        .await;
    let mut listed = surely(|| bucket.list("many".into())).await;
    listed.sort();
    assert!(listed.iter().map(|it| &it.path).eq(&paths) && listed.iter().all(|it| it.bytes == 3));
}

#[test]
fn a_folder_keeps_the_contract_and_is_not_made_where_it_is_missing() {
    let folder = TempDir::new().unwrap();
    let at = |name: &str| Address::Folder(folder.path().join(name).to_str().unwrap().into());
    with_bucket(&at(""), weir_buckets::REQUEST_TIMEOUT, keeps_its_contract);
    with_bucket(&at("absent"), weir_buckets::REQUEST_TIMEOUT, async |bucket| {
        assert!(
            bucket.get("one".into()).await.is_err() && bucket.put("one".into(), "abc".into()).await.is_err()
        );
    });
    assert!(!folder.path().join("absent").exists());
}

#[test]
fn an_s3_server_keeps_the_contract_through_503s_lost_answers_and_paged_lists() {
    let s3 = S3::start();
    s3.faults.period.store(17, Relaxed);
    with_bucket(&s3.address(), weir_buckets::REQUEST_TIMEOUT, keeps_its_contract);
    assert!(s3.faults.later_pages.load(Relaxed) > 0);
}

#[test]
fn a_request_without_an_answer_is_made_again_and_a_silent_or_refusing_server_is_never_taken_for_an_empty_one()
{
    let s3 = S3::start();
    with_bucket(&s3.address(), Duration::from_secs(2), async |bucket| {
        s3.faults.silences.store(1, Relaxed);
        surely(|| bucket.put("one".into(), "abc".into())).await;
        s3.faults.silences.store(1, Relaxed);
        assert_eq!(surely(|| bucket.get("one".into())).await.unwrap(), "abc");
        s3.faults.silences.store(u64::MAX, Relaxed);
        assert!(bucket.get("two".into()).await.is_err());
    });
    s3.faults.silences.store(0, Relaxed);
    let mut address = s3.address();
    if let Address::S3 { access: AccessKey { secret, .. }, .. } = &mut address {
        secret.clear();
    }
    with_bucket(&address, weir_buckets::REQUEST_TIMEOUT, async |bucket| {
        assert!(bucket.get("two".into()).await.unwrap_err().to_string().contains("403"));
        assert!(bucket.list("none".into()).await.is_err());
    });
}

#[test]
fn a_folder_goes_on_using_the_place_that_it_has_opened_and_never_leaves_a_file_out_of_a_list() {
    let folder = TempDir::new().unwrap();
    let [path, share] = ["vault", "share"].map(|it| folder.path().join(it));
    std::fs::create_dir(&path).unwrap();
    with_bucket(
        &Address::Folder(path.to_str().unwrap().into()),
        weir_buckets::REQUEST_TIMEOUT,
        async |bucket| {
            bucket.put("a/one".into(), "abc".into()).await.unwrap();
            std::fs::rename(&path, &share).and_then(|()| std::fs::create_dir(&path)).unwrap();
            bucket.put("a/two".into(), "abc".into()).await.unwrap();
            assert!(share.join("a/two").exists() && !path.join("a").exists());
            // Every look at a link to itself fails.
            std::os::unix::fs::symlink("three", share.join("a/three")).unwrap();
            assert!(bucket.list("a".into()).await.is_err());
        },
    );
}

#[test]
fn a_folder_that_hangs_gives_errors_and_holds_up_no_other() {
    let folders = [(); 2].map(|()| TempDir::new().unwrap());
    // To open a pipe waits until somebody writes to it.
    assert!(
        std::process::Command::new("mkfifo").arg(folders[0].path().join("one")).status().unwrap().success()
    );
    let open = weir_buckets::opener(Duration::from_secs(2)).unwrap();
    let [hung, sound] =
        folders.each_ref().map(|it| open(&Address::Folder(it.path().to_str().unwrap().into())).unwrap());
    weir_linux::run(async |_| {
        let answers = join_all((0..5000).map(|_| hung.get("one".into()))).await;
        assert!(answers.into_iter().all(|it| it.unwrap_err().to_string().contains("no answer")));
        assert_eq!(surely(|| sound.get("one".into())).await, None);
    })
    .unwrap();
}

#[test]
fn a_404_that_is_not_the_server_s_own_word_for_a_missing_object_is_an_error() {
    let s3 = S3::start();
    with_bucket(&s3.address(), weir_buckets::REQUEST_TIMEOUT, async |bucket| {
        surely(|| bucket.put("one".into(), "abc".into())).await;
        s3.faults.lacks_route.store(true, Relaxed);
        assert!(
            bucket.get("one".into()).await.is_err() && bucket.get_part("one".into(), 0..1).await.is_err()
        );
        assert!(bucket.delete("one".into()).await.is_err());
    });
}
