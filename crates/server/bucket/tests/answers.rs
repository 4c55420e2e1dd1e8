//! Odd and slow answers, from a server on loopback that gives the same one to every request.

#![allow(clippy::unwrap_used)]

use std::io::{BufRead, BufReader, Read, Write};
use std::net::{TcpListener, TcpStream};
use std::time::Duration;
use tallow_archive::Bucket;
use tallow_bucket::{RealBucket, S3Access, S3Credentials};

/// The server takes `pause` for each 64 KiB that it reads of a body, and for each byte that it writes of one.
fn serve(stream: &TcpStream, status: &str, body: &str, pause: Duration) -> std::io::Result<()> {
    let (mut reader, mut writer) = (BufReader::new(stream), stream);
    let head = Vec::from_iter(reader.by_ref().lines().map_while(|line| line.ok().filter(|it| !it.is_empty())));
    let length = head.iter().find_map(|line| line.strip_prefix("content-length: ")?.parse().ok());
    for part in vec![0; length.unwrap_or(0)].chunks_mut(64 << 10) {
        std::thread::sleep(pause);
        reader.read_exact(part)?;
    }
    let usual = "connection: close\r\netag: \"1\"\r\nlast-modified: Fri, 01 Jan 2027 00:00:00 GMT";
    write!(writer, "HTTP/1.1 {status}\r\n{usual}\r\ncontent-length: {}\r\n\r\n", body.len())?;
    body.bytes().try_for_each(|byte| {
        std::thread::sleep(pause);
        writer.write_all(&[byte])
    })
}

fn slow_bucket(status: &'static str, body: &'static str, pause: Duration) -> RealBucket {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let endpoint = format!("http://{}", listener.local_addr().unwrap());
    std::thread::spawn(move || listener.incoming().for_each(|it| _ = serve(&it.unwrap(), status, body, pause)));
    bucket_at(endpoint)
}

fn bucket_at(endpoint: String) -> RealBucket {
    let access = S3Access {
        endpoint,
        region: "here".into(),
        credentials: S3Credentials::key("id", "secret"),
        has_independent_clock: false,
    };
    RealBucket::new("s3://bank", Some(&access)).unwrap()
}

fn bucket(status: &'static str, body: &'static str) -> RealBucket {
    slow_bucket(status, body, Duration::ZERO)
}

/// spec-4
#[test]
fn a_proxys_page_is_neither_a_listing_nor_an_object() {
    let proxy = bucket("200 OK\r\ncontent-type: text/html", "<html><body>Back soon</body></html>");
    assert!(proxy.list("k").is_err() && proxy.read(&["k/1".into()]).is_err());
}

/// spec-19
#[test]
fn only_the_servers_own_404_means_that_an_object_is_absent() {
    let read = |body| bucket("404 Not Found", body).read_start("k/1", 24).ok();
    let bodies = ["<Error><Code>NoSuchKey</Code></Error>", "<Error><Code>NoSuchBucket</Code></Error>", "not found"];
    assert_eq!(bodies.map(read), [Some(None), None, None]);
}

/// spec-17
#[test]
fn a_conflict_does_not_mean_that_a_name_is_taken() {
    let create = |status| bucket(status, "").create("k/1", "x".into()).ok();
    assert_eq!(["412 Precondition Failed", "409 Conflict"].map(create), [Some(false), None]);
}

/// ark-14, ark-18
#[test]
fn a_folders_marker_is_not_in_the_folder() {
    let listing = "<ListBucketResult>\
        <Contents><Key>k/001/</Key><Size>0</Size><LastModified>2027-01-01T00:00:00Z</LastModified></Contents>\
        <Contents><Key>k/001/000</Key><Size>1</Size><LastModified>2027-01-01T00:00:00Z</LastModified></Contents>\
        </ListBucketResult>";
    assert_eq!(bucket("200 OK", listing).list("k/001").unwrap(), ["000"]);
}

/// These are the errors for which S3's reference says to try again.
#[test]
fn an_error_that_asks_for_a_retry_is_no_fact_about_an_object() {
    for (status, body) in [
        ("500 Internal Server Error", "<Error><Code>InternalError</Code></Error>"),
        ("503 Slow Down", "<Error><Code>SlowDown</Code></Error>"),
        ("503 Service Unavailable", "<Error><Code>ServiceUnavailable</Code></Error>"),
        ("400 Bad Request", "<Error><Code>RequestTimeout</Code></Error>"),
        ("409 Conflict", "<Error><Code>OperationAborted</Code></Error>"),
        ("409 Conflict", "<Error><Code>ConditionalRequestConflict</Code></Error>"),
    ] {
        let bucket = bucket(status, body);
        assert!(bucket.read(&["k/1".into()]).is_err() && bucket.read_start("k/1", 24).is_err(), "{body}");
        assert!(bucket.list("k").is_err() && bucket.create("k/1", "x".into()).is_err(), "{body}");
    }
}

/// A bucket with Object Lock refuses an upload that has none.
#[test]
fn an_upload_has_a_checksum() {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let bucket = bucket_at(format!("http://{}", listener.local_addr().unwrap()));
    std::thread::spawn(move || bucket.create("k/1", "abc".into()));
    let stream = listener.accept().unwrap().0;
    let head = Vec::from_iter(BufReader::new(stream).lines().map_while(|line| line.ok().filter(|it| !it.is_empty())));
    let expected = "x-amz-checksum-sha256: ungWv48Bz+pBQUDeXa4iI7ADYaOWF3qctBD/YfIAFa0=";
    assert!(head.iter().any(|line| line == expected), "{head:?}");
}

/// field-1
#[test]
fn an_upload_may_take_longer_than_a_silence() {
    assert!(slow_bucket("200 OK", "", Duration::from_millis(200)).create("k/1", vec![0; 4 << 20].into()).unwrap());
}

/// field-8
#[test]
fn a_download_may_take_over_a_minute_while_its_bytes_arrive() {
    let object = "An object of more than sixty bytes, at one byte in each second.";
    let read = slow_bucket("200 OK", object, Duration::from_secs(1)).read(&["k/1".into()]);
    assert_eq!(read.unwrap(), [Some(object.into())]);
}

/// The first connection stands for an old address of the server's name, which stays open and gives only errors (field-10).
#[test]
fn a_connection_that_gives_errors_is_given_up() {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let bucket = bucket_at(format!("http://{}", listener.local_addr().unwrap()));
    std::thread::spawn(move || {
        let old = listener.accept().unwrap().0;
        for _ in BufReader::new(&old).lines().map_while(Result::ok).filter(String::is_empty) {
            _ = (&old).write_all(b"HTTP/1.1 503 Unavailable\r\ncontent-length: 0\r\n\r\n");
        }
        listener.incoming().for_each(|it| _ = serve(&it.unwrap(), "200 OK", "x", Duration::ZERO));
    });
    let has_moved = (0..20).any(|_| {
        std::thread::sleep(Duration::from_millis(200));
        bucket.read(&["k/1".into()]).is_ok()
    });
    assert!(has_moved, "the bucket stayed with a connection that gives only errors");
}
