//! The plan's `[archive]`.

use super::{Checker, Plan, syntax};
use crate::Error;
use std::path::{Path, PathBuf};
use tallow_archive::Schedule;
use tallow_bucket::{Place, S3Access, WebIdentity};
use toml::Spanned;

/// Servers other than Amazon's mostly ignore the region, and take this one.
const REGION: &str = "us-east-1";
/// Where nodes find the token for a role, unless the plan says.
pub(super) const TOKEN_FILE: &str = "/run/tallow-archive/token";

/// Where a bank keeps its archive.
#[derive(Clone, Debug, PartialEq)]
pub struct PlannedArchive {
    /// `file://` or `s3://`.
    pub url: String,
    /// For `s3://`.
    pub s3: Option<PlannedS3>,
    /// Which of the vault's keys encrypts it.
    pub key_number: u32,
    /// How often each range gets a new base.
    pub base_seconds: u64,
    /// Within how long every object is read.
    pub scrub_seconds: u64,
    /// The most that unarchived payments may be worth. With it the bank restarts by itself after a power cut, and at zero it loses
    /// nothing with its region. But payments then stop while the bucket is down, so a real bank must choose. See journal/at-risk.md.
    pub at_risk: Option<u64>,
    /// Whether the file has an `at_risk`. Without one there is no limit, as with "unlimited".
    pub states_at_risk: bool,
}

/// How to reach an S3 server.
#[derive(Clone, Debug, PartialEq)]
pub struct PlannedS3 {
    /// Its URL.
    pub endpoint: String,
    /// The region that requests are signed for.
    pub region: String,
    /// What signs the requests.
    pub credentials: PlannedCredentials,
    /// Whether its clock may confirm those of the bank's machines.
    pub has_independent_clock: bool,
}

/// Where the credentials for an S3 server come from.
#[derive(Clone, Debug, PartialEq)]
pub enum PlannedCredentials {
    /// The file that holds an access key.
    File(PathBuf),
    /// A role.
    Role(WebIdentity),
}

/// The plan must name the token's server too, so that no default sends a token anywhere.
fn credentials(table: &syntax::Archive) -> Result<Option<PlannedCredentials>, &'static str> {
    let syntax::Archive { credentials, role, sts_endpoint, token_file, .. } = table;
    let token_file = token_file.as_deref().unwrap_or(TOKEN_FILE);
    match (credentials, role, sts_endpoint) {
        (Some(_), Some(_), _) => Err("give either a file of `credentials` or a `role`, and not both"),
        (_, None, _) if sts_endpoint.is_some() || table.token_file.is_some() => {
            Err("`sts_endpoint` and `token_file` are only for a `role`")
        }
        (file, None, _) => Ok(file.clone().map(PlannedCredentials::File)),
        (_, Some(role), _) if !role.starts_with("arn:") || !role.bytes().all(|byte| byte.is_ascii_graphic()) => {
            Err("`role` must be an ARN such as \"arn:aws:iam::123456789012:role/tallow\"")
        }
        _ if !token_file.starts_with('/') => Err("`token_file` must be an absolute path on the nodes' machines"),
        (_, Some(role), Some(server)) if server.starts_with("https://") && S3Access::is_endpoint(server) => {
            let (role, sts_endpoint, token_file) = (role.clone(), server.clone(), token_file.into());
            Ok(Some(PlannedCredentials::Role(WebIdentity { role, sts_endpoint, token_file })))
        }
        _ => Err("a `role` needs an https `sts_endpoint`, such as \"https://sts.eu-west-1.amazonaws.com\""),
    }
}

impl Plan {
    /// Refuses a plan for a real bank that names no archive. `path` is its file.
    ///
    /// This is apart from [`Self::read`], since a bank that has such a plan must still start, and be recovered.
    pub fn demand_archive(&self, path: &Path) -> Result<(), Error> {
        let cause = "a bank needs an [archive] with a `url`, or a fire or a restored disk could make spent coins good again; \
                     see `tallow example`. Only a bank with `dev = true` may do without";
        if self.dev || self.archive.is_some() { Ok(()) } else { Err(Error::file(path, cause)) }
    }

    /// Refuses a plan for a real bank that leaves a costly choice to a guess: its archive, what may be unarchived, or whether
    /// a duration is in minutes or months. `path` is its file. Like [`Self::demand_archive`], this is apart from [`Self::read`].
    pub fn demand_choices(&self, path: &Path) -> Result<(), Error> {
        self.demand_archive(path)?;
        let cause = "a bank must say under [archive] what it may lose with its region. `at_risk = 0` loses nothing, \
                     `at_risk = AMOUNT` stops payments once that much is unarchived, and `at_risk = \"unlimited\"` clears \
                     them however long the bucket is down";
        match &self.archive {
            _ if self.dev => Ok(()),
            Some(archive) if !archive.states_at_risk => Err(Error::file(path, cause)),
            _ if self.unclear.is_empty() => Ok(()),
            _ => Err(Error::Plan { path: path.to_owned(), mistakes: Vec::from_iter(self.unclear.iter().cloned()) }),
        }
    }
}

impl Checker<'_> {
    pub(super) fn archive(&mut self, file: &syntax::File) -> Option<PlannedArchive> {
        let said = [&file.no_archive(), &file.bank.archive];
        for word in said.into_iter().flatten() {
            if word.get_ref() != "none" {
                self.refuse(word.span(), "`archive` can only be \"none\"; name a place with `url` under [archive]");
            } else if file.archive_table().is_some() {
                self.refuse(word.span(), "the plan has an [archive] too, so leave one of them out");
            }
        }
        let (table, span) = file.archive_table()?;
        let syntax::Archive { url, endpoint, region, key_number, base_every, at_risk, independent_clock, .. } = table;
        let credentials = credentials(table).map_err(|cause| self.refuse(span.clone(), cause)).ok()?;
        let s3 = match (Place::parse(url), endpoint, credentials) {
            (Err(cause), ..) => Err(cause),
            _ if *independent_clock && !endpoint.as_ref().is_some_and(|it| it.starts_with("https://")) => {
                Err("`independent_clock` needs an https `endpoint`, since a folder has no clock of its own, and anyone on the way could forge a time over http".into())
            }
            (Ok(Place::Folder(_)), None, None) if region.is_none() => Ok(None),
            (Ok(Place::Folder(_)), ..) => Err("a folder has no `endpoint`, `region`, `credentials` or `role`".into()),
            (_, Some(endpoint), _) if !S3Access::is_endpoint(endpoint) => {
                Err("`endpoint` must be a URL such as \"https://s3.eu-west-1.amazonaws.com\"".into())
            }
            _ if region.as_ref().is_some_and(|it| it.is_empty() || !it.bytes().all(|byte| byte.is_ascii_graphic())) => {
                Err("`region` must be a name such as \"eu-west-1\"".into())
            }
            (_, Some(endpoint), Some(credentials)) => Ok(Some(PlannedS3 {
                endpoint: endpoint.trim_end_matches('/').into(),
                region: region.as_deref().unwrap_or(REGION).into(),
                credentials,
                has_independent_clock: *independent_clock,
            })),
            _ => Err("an S3 archive needs the server's `endpoint`, and a file of `credentials` or a `role`".into()),
        };
        let base_every = base_every.clone().map(|text| Spanned::new(span.clone(), text));
        let base_seconds = self.seconds(&base_every).unwrap_or(Schedule::default().base_seconds);
        let scrub_every = table.scrub_every.clone().map(|text| Spanned::new(span.clone(), text));
        let scrub_seconds = self.seconds(&scrub_every).unwrap_or(Schedule::default().scrub_seconds);
        let s3 = s3.map_err(|cause| self.refuse(span, cause)).ok()?;
        Some(PlannedArchive {
            url: url.clone(),
            s3,
            key_number: key_number.unwrap_or(1),
            base_seconds,
            scrub_seconds,
            at_risk: at_risk.and_then(|it| it.0),
            states_at_risk: at_risk.is_some(),
        })
    }
}
