//! Credentials by role, against a mock of STS and S3 on loopback.
//!
//! The client runs in a child process, since only the environment can make it trust the mock's certificate. That environment
//! also has every variable by which the S3 library could find other credentials, and each leads to the mock.

#![allow(clippy::unwrap_used)]

use std::io::{BufRead, BufReader, Write};
use std::net::TcpListener;
use std::path::Path;
use std::process::Command;
use std::sync::{Arc, mpsc};
use std::time::Duration;
use std::{env, fs};
use tallow_archive::Bucket;
use tallow_bucket::{RealBucket, S3Access, S3Credentials, WebIdentity};

const ROLE: &str = "arn:aws:iam::1:role/bank";

/// A token that begins with `good` gets credentials that bear its name. They have expired, so each call exchanges a token, unless its
/// name has `lasting` in it. The bucket refuses those whose name has `revoked`.
fn answer(request: &str) -> (&'static str, String) {
    match request.split_once("WebIdentityToken=").and_then(|(_, rest)| rest.split([' ', '&']).next()) {
        None if request.contains("revoked") => ("403 Forbidden", "<Error><Code>AccessDenied</Code></Error>".into()),
        None => ("404 Not Found", "<Error><Code>NoSuchKey</Code></Error>".into()),
        Some(token) if token.starts_with("good") => (
            "200 OK",
            format!(
                "<Response><AssumeRoleWithWebIdentityResult><Credentials><AccessKeyId>id-{token}</AccessKeyId>\
                 <SecretAccessKey>secret</SecretAccessKey><SessionToken>session-{token}</SessionToken>\
                 <Expiration>{}-01-01T00:00:00Z</Expiration></Credentials></AssumeRoleWithWebIdentityResult></Response>",
                if token.contains("lasting") { 2200 } else { 2020 }
            ),
        ),
        Some(_) => (
            "400 Bad Request",
            "<ErrorResponse><Error><Code>ExpiredTokenException</Code></Error></ErrorResponse>".into(),
        ),
    }
}

/// Returns the mock's URL, its certificate, and the head of each request.
fn serve() -> (String, String, mpsc::Receiver<String>) {
    let made = rcgen::generate_simple_self_signed(["127.0.0.1".into()]).unwrap();
    let key = rustls::pki_types::PrivateKeyDer::Pkcs8(made.signing_key.serialize_der().into());
    let config = rustls::ServerConfig::builder_with_provider(rustls::crypto::aws_lc_rs::default_provider().into());
    let config = config.with_safe_default_protocol_versions().unwrap().with_no_client_auth();
    let config = Arc::new(config.with_single_cert(vec![made.cert.der().clone()], key).unwrap());
    let (listener, (sender, requests)) = (TcpListener::bind("127.0.0.1:0").unwrap(), mpsc::channel());
    let url = format!("https://{}", listener.local_addr().unwrap());
    std::thread::spawn(move || {
        for socket in listener.incoming().flatten() {
            let mut stream = rustls::StreamOwned::new(rustls::ServerConnection::new(config.clone()).unwrap(), socket);
            let lines = BufReader::new(&mut stream).lines().map_while(|line| line.ok().filter(|it| !it.is_empty()));
            let request = Vec::from_iter(lines).join("\n");
            let (status, body) = answer(&request);
            _ = sender.send(request);
            _ = write!(
                stream,
                "HTTP/1.1 {status}\r\nconnection: close\r\ncontent-length: {}\r\n\r\n{body}",
                body.len()
            );
        }
    });
    (url, made.cert.pem(), requests)
}

fn bucket_at(url: String) -> RealBucket {
    let identity = WebIdentity { role: ROLE.into(), sts_endpoint: url.clone(), token_file: "token".into() };
    let credentials = S3Credentials::Role(identity);
    let access = S3Access { endpoint: url, region: "here".into(), credentials, has_independent_clock: false };
    RealBucket::new("s3://bank", Some(&access)).unwrap()
}

/// The command that runs this test as the client of the mock.
fn client(test: &str, url: &str, certificate: &str, folder: &Path) -> Command {
    fs::write(folder.join("ca.pem"), certificate).unwrap();
    let mut client = Command::new(env::current_exe().unwrap());
    client.args(["--exact", test]).env_clear().current_dir(folder).env("MOCK", url).env("SSL_CERT_FILE", "ca.pem");
    client
}

/// Reads an object with no token, a good one, an expired one and another good one.
fn be_the_client(url: String) {
    let bucket = bucket_at(url);
    let read = || bucket.read(&["k/1".into()]).map_err(|error| error.to_string());
    let file = env::var(WebIdentity::TOKEN_FILE_VARIABLE).unwrap_or("token".into());
    let read_with = |token| fs::write(&file, token).map(|()| read()).unwrap();

    assert!(read().unwrap_err().contains(&format!("token file '{file}'")));
    assert_eq!(read_with("good1"), Ok(vec![None]));
    let refusal = read_with("hunter2").unwrap_err();
    assert!(refusal.contains("ExpiredToken") && !refusal.contains("hunter2"), "{refusal}");
    assert_eq!(read_with("good2"), Ok(vec![None]));
}

#[test]
fn a_role_uses_its_newest_token_and_never_other_credentials() {
    if let Ok(url) = env::var("MOCK") {
        return be_the_client(url);
    }
    for other_file in [None, Some((WebIdentity::TOKEN_FILE_VARIABLE, "other"))] {
        let ((url, certificate, requests), folder) = (serve(), tempfile::tempdir().unwrap());
        let mut client =
            client("a_role_uses_its_newest_token_and_never_other_credentials", &url, &certificate, folder.path());
        client.envs(other_file);
        client.envs(["AWS_ACCESS_KEY_ID", "AWS_SECRET_ACCESS_KEY", "AWS_ROLE_ARN"].map(|name| (name, "stray")));
        let places = ["AWS_METADATA_ENDPOINT", "AWS_CONTAINER_CREDENTIALS_FULL_URI", "AWS_ENDPOINT_URL_STS"];
        let output = client.envs(places.map(|name| (name, format!("{url}/stray")))).output().unwrap();
        assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stdout));

        let exchange =
            |token| ["POST /?Action=AssumeRoleWithWebIdentity".into(), "role%2Fbank".into(), format!("Token={token} ")];
        let read = |token| {
            ["GET /bank/k/1 ".into(), format!("Credential=id-{token}/"), format!("security-token: session-{token}")]
        };
        let expected: [[String; 3]; 5] =
            [exchange("good1"), read("good1"), exchange("hunter2"), exchange("good2"), read("good2")];
        let requests = Vec::from_iter(requests.try_iter());
        assert_eq!(requests.len(), expected.len(), "{requests:#?}");
        for (request, parts) in requests.iter().zip(expected) {
            assert!(parts.iter().all(|part| request.contains(part)), "{request}");
        }
    }
}

#[test]
fn a_session_that_the_bucket_refuses_is_replaced_before_its_end() {
    if let Ok(url) = env::var("MOCK") {
        let bucket = bucket_at(url);
        fs::write("token", "good-lasting-revoked").unwrap();
        assert!(bucket.read(&["k/1".into()]).is_err());
        fs::write("token", "good-lasting").unwrap();
        let reads = |_| (std::thread::sleep(Duration::from_millis(100)), bucket.read(&["k/1".into()]).is_ok()).1;
        return assert!((0..200).any(reads), "it kept the revoked session");
    }
    let ((url, certificate, requests), folder) = (serve(), tempfile::tempdir().unwrap());
    let test = "a_session_that_the_bucket_refuses_is_replaced_before_its_end";
    let output = client(test, &url, &certificate, folder.path()).output().unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stdout));
    assert_eq!(requests.try_iter().filter(|request| request.starts_with("POST")).count(), 2);
}
