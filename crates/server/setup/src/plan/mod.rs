//! A bank's `bank.toml`, checked and with its defaults filled in.

mod archive;
mod kubernetes;
mod nodes;
mod syntax;
mod terms;
mod topology;

pub use archive::{PlannedArchive, PlannedCredentials, PlannedS3};
pub use kubernetes::{Kubernetes, Pod};

use crate::error::{At, Error, Mistake};
use crate::{KeySource, PublicTls};
use ipnet::IpNet;
use std::collections::BTreeSet;
use std::net::{IpAddr, SocketAddr};
use std::ops::Range;
use std::path::{Path, PathBuf};
use tallow_admin::Applicant;
use tallow_protocol::{Role, Schedule, Terms};
use toml::Spanned;

/// What a bank is to be like.
#[derive(Clone, Debug, PartialEq)]
pub struct Plan {
    /// The unit of its money.
    pub unit: String,
    /// Its name, fee, epochs and limits.
    pub terms: Terms,
    /// Whether it is only for trials.
    pub dev: bool,
    /// `None` if a proxy ends TLS.
    pub public_tls: Option<PublicTls>,
    /// The peers that gateways believe about whose request they forward.
    pub trusted_proxies: Vec<IpNet>,
    /// Where clients reach the bank, which is never only at a spare gateway. Tokens name the first.
    pub urls: Vec<String>,
    /// A private authority behind the public certificate.
    pub public_authority: Option<PathBuf>,
    /// Where the bank's records outlive its machines.
    pub archive: Option<PlannedArchive>,
    /// Whether the file says that there is to be no archive, as opposed to saying nothing.
    pub declines_archive: bool,
    /// How long a store is silent before others take its ranges, if the file says.
    pub heal_after: Option<HealAfter>,
    /// Where signers get their keys, if not from their bundles.
    pub key_source: Option<KeySource>,
    /// The cluster, if the nodes are its pods.
    pub kubernetes: Option<Kubernetes>,
    /// In the order of the file.
    pub nodes: Vec<PlannedNode>,
    /// Mistakes that earlier releases accepted, so that a running bank may have them.
    pub hazards: BTreeSet<Mistake>,
    /// Durations whose unit could be minutes or months. [`Self::demand_choices`] refuses them.
    pub unclear: BTreeSet<Mistake>,
}

/// How long a store is silent before others take its ranges.
#[derive(Clone, Copy, Debug, PartialEq, serde::Serialize, serde::Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum HealAfter {
    /// So long.
    Seconds(u64),
    /// Only an operator moves ranges.
    Never,
}

impl HealAfter {
    /// A shorter wait would move a store's ranges at every restart.
    const SECONDS_MIN: u64 = 60;

    /// The wait, unless it is endless.
    pub fn duration(self) -> Option<std::time::Duration> {
        if let Self::Seconds(seconds) = self { Some(std::time::Duration::from_secs(seconds)) } else { None }
    }
}

/// One node of a plan.
#[derive(Clone, Debug, PartialEq)]
pub struct PlannedNode {
    /// Unique in the bank.
    pub name: String,
    /// Its role.
    pub role: Role,
    /// The name of its machine.
    pub machine: String,
    /// Its machine's zone.
    pub zone: String,
    /// The `host:port` that others dial.
    pub address: String,
    /// What it binds for that.
    pub listen: SocketAddr,
    /// The `host:port` of its `/metrics`, `/health` and `/ready`.
    pub metrics_address: String,
    /// What it binds for those.
    pub metrics_listen: SocketAddr,
    /// Whether those two are wildcards that nobody chose, since its machine has a host name.
    pub listens_by_name: bool,
    /// A gateway's public URL.
    pub url: Option<String>,
    /// The folder of its state.
    pub data_dir: PathBuf,
    /// How many threads it computes on, if the file says.
    pub threads: Option<usize>,
    /// A store's memory budget.
    pub memory_bytes: u64,
    /// How much log a sequencer keeps for a store or an archive that is away, if the plan says.
    pub log_budget_bytes: Option<u64>,
    /// Whether it is a store that gets no range until another is lost, or a signer or gateway that need not run.
    pub is_spare: bool,
    /// Its place on Kubernetes.
    pub pod: Option<Pod>,
    span: Range<usize>,
}

impl PlannedNode {
    /// Whether it is a spare signer or gateway, so that nothing is amiss while it is stopped.
    pub fn may_stop(&self) -> bool {
        self.is_spare && matches!(self.role, Role::Signer | Role::Gateway)
    }

    /// The node as the log is asked to list it.
    pub fn applicant(&self) -> Applicant {
        Applicant { name: self.name.clone(), role: self.role, zone: self.zone.clone(), address: self.address.clone() }
    }
}

impl Plan {
    /// Reads and checks a file.
    pub fn read(path: &Path) -> Result<Self, Error> {
        let text = String::from_utf8(std::fs::read(path).at(path)?).map_err(|error| {
            let sound = &error.as_bytes()[..error.utf8_error().valid_up_to()];
            let cause = "this line is not UTF-8; save the file in that encoding".into();
            vec![Mistake { line: sound.split(|byte| *byte == b'\n').count(), cause }]
        });
        let mut plan = text
            .and_then(|text| Self::parse(&text))
            .map_err(|mistakes| Error::Plan { path: path.to_owned(), mistakes })?;
        plan.public_authority = plan.public_authority.map(|file| path.parent().unwrap_or(path).join(file));
        let s3 = plan.archive.as_mut().and_then(|archive| archive.s3.as_mut());
        if let Some(PlannedS3 { credentials: PlannedCredentials::File(file), .. }) = s3 {
            *file = path.parent().unwrap_or(path).join(&*file);
        }
        Ok(plan)
    }

    /// Checks a file's text. Past its syntax, every mistake is reported at once.
    pub fn parse(text: &str) -> Result<Self, Vec<Mistake>> {
        let mut checker = Checker { text, mistakes: Vec::new(), hazards: BTreeSet::new(), unclear: BTreeSet::new() };
        let plan = checker.file().map(|file| checker.plan(&file));
        checker.mistakes.sort();
        checker.mistakes.dedup();
        plan.filter(|_| checker.mistakes.is_empty()).ok_or(checker.mistakes)
    }

    /// Refuses a plan under which a copy of the bundles would erase data. `path` is its file.
    ///
    /// This is apart from [`Self::read`], since a bank that has such a plan must still start, and be looked after.
    pub fn refuse_hazards(&self, path: &Path) -> Result<(), Error> {
        let mistakes = Vec::from_iter(self.hazards.iter().cloned());
        if mistakes.is_empty() { Ok(()) } else { Err(Error::Plan { path: path.to_owned(), mistakes }) }
    }

    /// Whether [`Self::refuse_hazards`] would refuse it.
    pub(crate) fn has_hazards(&self) -> bool {
        !self.hazards.is_empty()
    }

    /// The names of the spares.
    pub fn spares(&self) -> BTreeSet<String> {
        self.nodes.iter().filter(|node| node.is_spare).map(|node| node.name.clone()).collect()
    }

    /// The node of this name.
    pub fn node(&self, name: &str) -> Option<&PlannedNode> {
        self.nodes.iter().find(|node| node.name == name)
    }
}

struct Checker<'a> {
    text: &'a str,
    mistakes: Vec<Mistake>,
    hazards: BTreeSet<Mistake>,
    unclear: BTreeSet<Mistake>,
}

impl Checker<'_> {
    fn line(&self, span: &Range<usize>) -> usize {
        1 + self.text.bytes().take(span.start).filter(|byte| *byte == b'\n').count()
    }

    fn refuse(&mut self, span: Range<usize>, cause: impl Into<String>) {
        self.mistakes.push(Mistake { line: self.line(&span), cause: cause.into() });
    }

    fn syntax<T: serde::de::DeserializeOwned>(&mut self) -> Option<T> {
        let error = match toml::from_str(self.text) {
            Ok(parsed) => return Some(parsed),
            Err(error) => error,
        };
        let span = error.span().unwrap_or(0..0);
        let line = self.text.lines().nth(self.line(&span) - 1).unwrap_or_default();
        // Text from a web page or a word processor looks right, and the parser's message does not say why it is not.
        let odd = line.chars().find(|c| !c.is_ascii() && !c.is_alphanumeric() && *c != '\u{feff}');
        let hint = odd.map(|odd| format!("; note the character U+{:04X} on this line", u32::from(odd)));
        self.refuse(span, format!("{}{}", error.message(), hint.unwrap_or_default()));
        None
    }

    fn file(&mut self) -> Option<syntax::File> {
        let syntax::Version { version } = self.syntax()?;
        check_version(*version.get_ref()).map_err(|cause| self.refuse(version.span(), cause)).ok()?;
        self.syntax()
    }

    fn plan(&mut self, file: &syntax::File) -> Plan {
        let syntax::Bank { unit, dev, .. } = &file.bank;
        let is_unit = |unit: &str| unit.bytes().all(|byte| byte.is_ascii_lowercase() || byte.is_ascii_digit());
        if let Some(unit) = unit.as_ref().filter(|u| !(1..=16).contains(&u.get_ref().len()) || !is_unit(u.get_ref())) {
            self.refuse(unit.span(), "a unit is 1 to 16 lower-case letters or digits, such as \"sat\" or \"usd\"");
        }
        let public = file.public.get_ref();
        let public_tls = self.public_tls(&file.public);
        let kubernetes = file.kubernetes.as_ref().map(|table| self.kubernetes(table.get_ref()));
        let sound_so_far = self.mistakes.len();
        let nodes = self.nodes(&file.machine, public_tls.is_some(), kubernetes.as_ref());
        if self.mistakes.len() == sound_so_far {
            self.topology(&nodes);
        }
        let front = public.url.as_ref().map(|url| self.url(url));
        let regular = nodes.iter().filter(|node| !node.is_spare);
        let plan = Plan {
            unit: unit.as_ref().map_or("sat", |unit| unit.get_ref()).into(),
            terms: self.terms(file),
            dev: *dev,
            public_tls,
            trusted_proxies: public.trusted_proxies.iter().filter_map(|proxy| self.trusted_proxy(proxy)).collect(),
            urls: front.map_or_else(|| regular.filter_map(|node| node.url.clone()).collect(), |url| vec![url]),
            public_authority: public.authority.clone(),
            archive: self.archive(file),
            declines_archive: file.no_archive().is_some() || file.bank.archive.is_some(),
            heal_after: self.heal_after(&file.bank),
            key_source: file.keys.as_ref().and_then(|keys| self.key_source(keys)),
            kubernetes,
            nodes,
            hazards: std::mem::take(&mut self.hazards),
            unclear: std::mem::take(&mut self.unclear),
        };
        if self.mistakes.is_empty() {
            self.fits_kubernetes(file, &plan);
        }
        plan
    }

    fn heal_after(&mut self, bank: &syntax::Bank) -> Option<HealAfter> {
        let given = bank.heal_after.as_ref()?;
        if given.get_ref() == "never" {
            return Some(HealAfter::Never);
        }
        let seconds = self.seconds(&bank.heal_after)?;
        if seconds < HealAfter::SECONDS_MIN && !bank.dev {
            self.refuse(given.span(), "`heal_after` must be at least a minute, so that a restart moves no ranges");
        }
        Some(HealAfter::Seconds(seconds))
    }

    fn key_source(&mut self, keys: &Spanned<syntax::Keys>) -> Option<KeySource> {
        let cause = match (&keys.get_ref().file, &keys.get_ref().command) {
            (Some(file), None) if file.is_absolute() => return Some(KeySource::File(file.clone())),
            (None, Some(words)) if words.first().is_some_and(|program| program.starts_with('/')) => {
                return Some(KeySource::Command(words.clone()));
            }
            (Some(_), None) => "`file` must be an absolute path on the signers' machines",
            (None, Some(_)) => "`command` must begin with the absolute path of a program on the signers' machines",
            _ => "[keys] takes either a `file` or a `command`",
        };
        self.refuse(keys.span(), cause);
        None
    }

    fn public_tls(&mut self, public: &Spanned<syntax::Public>) -> Option<PublicTls> {
        let syntax::Public { certificate, key, proxy, .. } = public.get_ref();
        let cause = match (certificate.clone(), key.clone(), proxy) {
            (Some(certificate), Some(key), false) => return Some(PublicTls { certificate, key }),
            (None, None, true) => return None,
            (.., true) => "with `proxy = true` gateways speak plain HTTP, so leave out `certificate` and `key`",
            _ => "coins are bearer secrets, so give `certificate` and `key`, or `proxy = true` if a proxy ends TLS",
        };
        self.refuse(public.span(), cause);
        None
    }

    fn trusted_proxy(&mut self, proxy: &Spanned<String>) -> Option<IpNet> {
        let text = proxy.get_ref();
        let cause = match text.parse().or_else(|_| text.parse::<IpAddr>().map(|one| one.to_canonical().into())) {
            Ok(network) if IpNet::prefix_len(&network) > 0 => return Some(network),
            Ok(_) => "would let every client say that it is someone else, so list only the proxies",
            Err(_) => "is not an address such as \"10.0.0.7\" or a network such as \"10.0.0.0/24\"",
        };
        self.refuse(proxy.span(), format!("{text:?} {cause}"));
        None
    }

    fn url(&mut self, url: &Spanned<String>) -> String {
        let rest = ["https://", "http://"].iter().find_map(|scheme| url.get_ref().strip_prefix(scheme));
        let is_plain = |c: char| c.is_ascii_graphic() && !"?#\"<>".contains(c);
        if !rest.is_some_and(|rest| !rest.is_empty() && !rest.starts_with('/') && rest.chars().all(is_plain)) {
            self.refuse(url.span(), format!("{:?} is not a URL such as \"https://bank.example\"", url.get_ref()));
        }
        url.get_ref().trim_end_matches('/').to_owned()
    }

    fn seconds(&mut self, given: &Option<Spanned<String>>) -> Option<u64> {
        let given = given.as_ref()?;
        if given.get_ref().split(|it: char| !it.is_alphabetic()).any(|unit| unit.eq_ignore_ascii_case("m")) {
            let cause = format!("{:?} could be minutes or months, so write `min` or `months`", given.get_ref());
            self.unclear.insert(Mistake { line: self.line(&given.span()), cause });
        }
        let cause = match tallow_time::parse_duration(given.get_ref()) {
            Ok(time) if time.subsec_nanos() == 0 && (1..=Schedule::SECONDS_MAX).contains(&time.as_secs()) => {
                return Some(time.as_secs());
            }
            Ok(_) => "it must be whole seconds, from one second to 100 years".into(),
            Err(error) => error.to_string(),
        };
        self.refuse(
            given.span(),
            format!("{:?} is not a time such as \"90days\" or \"12h\": {cause}", given.get_ref()),
        );
        None
    }
}

fn check_version(version: u32) -> Result<(), String> {
    match version {
        1 => Ok(()),
        _ => Err(format!("version {version} is unknown to this release, which reads version 1")),
    }
}
