//! How an operator names a bucket.

use crate::S3Credentials;
use serde::{Deserialize, Serialize};
use std::path::PathBuf;
use url::Url;

/// What an archive's URL names.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Place {
    /// `file:///folder`, which every sequencer and store must have mounted.
    Folder(PathBuf),
    /// `s3://bucket/prefix`.
    S3 {
        /// The bucket.
        bucket: String,
        /// What the names of its objects begin with, as in the URL.
        prefix: String,
    },
}

impl Place {
    /// The error says what is wrong, and never repeats a password.
    pub fn parse(text: &str) -> Result<Self, String> {
        let advice = "an archive is a URL such as \"s3://bucket/folder\" or \"file:///mnt/archive\"";
        let url = Url::parse(text).map_err(|_| advice)?;
        if !url.username().is_empty() || url.password().is_some() {
            return Err(
                "an archive's URL must hold no credentials; put those in the file that `credentials` names".into()
            );
        }
        if url.query().is_some() || url.fragment().is_some() || url.port().is_some() {
            return Err(format!("{advice}, with no port, `?` or `#`"));
        }
        match (url.scheme(), url.host_str()) {
            ("file", None) if text.starts_with("file:///") => {
                Ok(Self::Folder(url.to_file_path().map_err(|()| advice)?))
            }
            ("file", _) => Err(format!("{advice}; a folder's path is absolute, so it follows three slashes")),
            ("s3", Some(bucket)) => Ok(Self::S3 { bucket: bucket.into(), prefix: url.path().into() }),
            _ => Err(advice.into()),
        }
    }
}

/// How to reach an S3 server.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct S3Access {
    /// Such as `https://s3.eu-west-1.amazonaws.com`. The bucket's name goes in the path.
    pub endpoint: String,
    /// The region that requests are signed for.
    pub region: String,
    /// What signs them.
    #[serde(flatten)]
    pub credentials: S3Credentials,
    /// Whether the plan declares that the server takes its time from no source that the bank's machines use.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub has_independent_clock: bool,
}

impl S3Access {
    /// Whether the text will do as an endpoint.
    pub fn is_endpoint(text: &str) -> bool {
        let is_plain = |url: Url| url.username().is_empty() && url.query().is_none() && url.fragment().is_none();
        (text.starts_with("https://") || text.starts_with("http://"))
            && text.bytes().all(|byte| byte.is_ascii_graphic())
            && Url::parse(text).is_ok_and(is_plain)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_url_names_a_folder_or_a_bucket_and_nothing_else() {
        assert_eq!(Place::parse("file:///mnt/my archive"), Ok(Place::Folder("/mnt/my archive".into())));
        assert_eq!(Place::parse("s3://bank/a/b"), Ok(Place::S3 { bucket: "bank".into(), prefix: "/a/b".into() }));
        for wrong in
            ["/mnt/archive", "file://mnt/archive", "file:mnt", "s3://", "s3://a:9000/b", "gs://a", "file:///a#b"]
        {
            assert!(Place::parse(wrong).is_err(), "{wrong}");
        }
        assert!(!Place::parse("s3://key:hunter2@bank").unwrap_err().contains("hunter2"));
    }
}
