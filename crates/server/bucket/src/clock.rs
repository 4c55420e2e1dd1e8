//! The time by an S3 server's clock, as the `Date` of one fresh answer.
//!
//! The bank lets that time confirm its own clocks, so nobody on the way may forge or repeat it. The request therefore goes over
//! TLS to the endpoint alone, and asks for an object with a random name, which no cache can have. The S3 library hides the
//! headers of such an answer and follows redirects, so it only signs the request.

use crate::answers::SILENCE_MAX;
use object_store::aws::AmazonS3;
use object_store::path::Path;
use object_store::signer::Signer;
use reqwest::header::{AGE, DATE};
use reqwest::{ClientBuilder, Method, StatusCode, redirect};
use std::hash::{BuildHasher, RandomState};
use std::io;
use std::time::{Duration, UNIX_EPOCH};

/// A clock that is further behind than this gets a refusal, and could not have been confirmed.
const SIGNATURE_LIFE: Duration = Duration::from_mins(15);

/// Returns the time since 1970.
pub async fn ask(store: &AmazonS3, folder: &Path, client: ClientBuilder) -> io::Result<Duration> {
    let [high, low] = [0, 1].map(|it| RandomState::new().hash_one(it));
    let absent = folder.clone().join(format!("time-{high:016x}{low:016x}"));
    let url = store.signed_url(Method::GET, &absent, SIGNATURE_LIFE).await.map_err(io::Error::other)?;
    let client = client.https_only(true).redirect(redirect::Policy::none()).timeout(SILENCE_MAX);
    // The URL has a signature in it.
    let failure = |error: reqwest::Error| io::Error::other(crate::describe(&error.without_url()));
    let answer = client.build().map_err(failure)?.get(url).send().await.map_err(failure)?;
    let (status, headers) = (answer.status(), answer.headers().clone());
    if status != StatusCode::NOT_FOUND || !answer.text().await.map_err(failure)?.contains("<Code>NoSuchKey</Code>") {
        return Err(io::Error::other(format!("the server answered {status}, and not NoSuchKey, for an absent object")));
    }
    if headers.contains_key(AGE) {
        return Err(io::Error::other("a cache answered in place of the server"));
    }
    let date = headers.get(DATE).and_then(|date| httpdate::parse_http_date(date.to_str().ok()?).ok());
    date.and_then(|date| date.duration_since(UNIX_EPOCH).ok())
        .ok_or_else(|| io::Error::other("the server gave no date"))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{RealBucket, S3Access, S3Credentials};
    use std::io::{BufRead, BufReader, Write};
    use std::sync::{Arc, mpsc};
    use tallow_archive::Bucket;

    const ABSENT: &str = "<Error><Code>NoSuchKey</Code></Error>";
    const DATED: &str = "404 Not Found\r\ndate: Fri, 01 Jan 2027 00:00:05 GMT";

    /// A bucket on a TLS server that gives this answer to every request, the server's certificate, and each request's first line.
    fn serve(head: &str, body: &'static str) -> (RealBucket, reqwest::Certificate, mpsc::Receiver<String>) {
        let made = rcgen::generate_simple_self_signed(["127.0.0.1".into()]).unwrap();
        let key = rustls::pki_types::PrivateKeyDer::Pkcs8(made.signing_key.serialize_der().into());
        let config = rustls::ServerConfig::builder_with_provider(rustls::crypto::aws_lc_rs::default_provider().into());
        let config = config.with_safe_default_protocol_versions().unwrap().with_no_client_auth();
        let config = Arc::new(config.with_single_cert(vec![made.cert.der().clone()], key).unwrap());
        let (listener, (sender, requests)) = (std::net::TcpListener::bind("127.0.0.1:0").unwrap(), mpsc::channel());
        let endpoint = format!("https://{}", listener.local_addr().unwrap());
        let answer = format!("HTTP/1.1 {head}\r\nconnection: close\r\ncontent-length: {}\r\n\r\n{body}", body.len());
        std::thread::spawn(move || {
            for socket in listener.incoming().flatten() {
                let mut stream =
                    rustls::StreamOwned::new(rustls::ServerConnection::new(config.clone()).unwrap(), socket);
                let lines = BufReader::new(&mut stream).lines().map_while(|line| line.ok().filter(|it| !it.is_empty()));
                if let Some(first) = Vec::from_iter(lines).first() {
                    _ = sender.send(first.clone());
                    _ = stream.write_all(answer.as_bytes());
                }
            }
        });
        let (region, credentials) = ("here".into(), S3Credentials::key("id", "secret"));
        let access = S3Access { endpoint, region, credentials, has_independent_clock: true };
        let certificate = reqwest::Certificate::from_der(made.cert.der()).unwrap();
        (RealBucket::new("s3://bank/tallow", Some(&access)).unwrap(), certificate, requests)
    }

    fn time(bucket: &RealBucket, certificate: &reqwest::Certificate) -> Option<u64> {
        let client = ClientBuilder::new().no_proxy().tls_certs_only([certificate.clone()]);
        bucket.run(ask(bucket.clock.as_ref().unwrap(), &bucket.prefix, client)).ok().map(|time| time.as_secs())
    }

    #[test]
    fn each_reading_is_the_date_of_a_signed_request_for_a_new_name() {
        let (bucket, certificate, requests) = serve(DATED, ABSENT);
        assert_eq!([(); 2].map(|()| time(&bucket, &certificate)), [Some(1_798_761_605); 2]);
        let [first, second] = [(); 2].map(|()| requests.recv().unwrap());
        assert!(first.starts_with("GET /bank/tallow/time-") && first.contains("X-Amz-Signature="), "{first}");
        assert_ne!(first.split('?').next(), second.split('?').next());
    }

    #[test]
    fn only_the_servers_own_fresh_answer_gives_a_time() {
        for (head, body) in [
            (format!("{DATED}\r\nage: 0"), ABSENT),
            (DATED.into(), "not found"),
            ("404 Not Found".into(), ABSENT),
            ("404 Not Found\r\ndate: today".into(), ABSENT),
            (DATED.replace("404 Not Found", "403 Forbidden"), ABSENT),
            (DATED.replace("404 Not Found", "307 Temporary Redirect\r\nlocation: /elsewhere"), ABSENT),
        ] {
            let (bucket, certificate, requests) = serve(&head, body);
            assert_eq!((time(&bucket, &certificate), requests.try_iter().count()), (None, 1), "{head}");
        }
        let ((bucket, ..), (_, stranger, _)) = (serve(DATED, ABSENT), serve(DATED, ABSENT));
        assert_eq!(time(&bucket, &stranger), None);
    }

    #[test]
    fn a_server_has_no_clock_unless_that_is_declared_and_it_speaks_tls() {
        for (endpoint, has_independent_clock) in [("https://127.0.0.1:1", false), ("http://127.0.0.1:1", true)] {
            let (endpoint, region, credentials) = (endpoint.into(), "here".into(), S3Credentials::key("id", "secret"));
            let access = S3Access { endpoint, region, credentials, has_independent_clock };
            assert_eq!(RealBucket::new("s3://bank", Some(&access)).unwrap().time().unwrap(), None);
        }
    }
}
