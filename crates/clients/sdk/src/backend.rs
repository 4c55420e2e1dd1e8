//! Where a wallet is kept, how it reaches its bank, and how a new one learns which bank that is.

use crate::{Result, WalletError};
use serde::Deserialize;
use std::path::PathBuf;
use std::time::Duration;
use tallow_cashu::Point;
use tallow_wallet::{Answer, Call, Error, Link, Outcome, Save, Settings, Shop, StorageKey, Wallet, attempt_limit};
use web_time::Instant;

/// Once one gateway has named its bank, each of the others gets this long to agree.
const SPARE_LIMIT: Duration = Duration::from_secs(2);

/// How to reach the bank, and how to open the storage.
#[derive(Clone, Debug)]
pub struct Options {
    /// The bank's gateways. The first goes into a new wallet's tokens and invoices.
    pub urls: Vec<String>,
    /// A call gives up about this long after its last progress. The default is 30 seconds.
    pub patience: Duration,
    /// A PEM file of certificates to trust in place of the public web's. A [`Host`](crate::Host) has its own.
    pub ca: Option<PathBuf>,
    /// A wallet that is created or restored with a key is encrypted at rest, and opens only with that key.
    pub storage_key: Option<StorageKey>,
}

impl Options {
    /// These gateways, and the defaults.
    pub fn new(urls: impl IntoIterator<Item = impl Into<String>>) -> Self {
        Self {
            urls: urls.into_iter().map(Into::into).collect(),
            patience: Duration::from_secs(30),
            ca: None,
            storage_key: None,
        }
    }
}

/// Storage and a network. An app implements [`Host`](crate::Host) instead, and wraps that in [`Hosted`](crate::Hosted).
#[expect(async_fn_in_trait, reason = "a browser's futures cannot be sent between threads")]
pub trait Backend {
    #[doc(hidden)]
    type Link: Link + Save;

    #[doc(hidden)]
    fn link(&self, options: &Options) -> Result<Self::Link>;

    /// Whether the storage still holds what this wallet last read or wrote.
    #[doc(hidden)]
    async fn is_current(&mut self, wallet: &mut Wallet) -> Result<bool>;

    /// Any wallet that an earlier call gave must have been dropped.
    #[doc(hidden)]
    async fn load(&mut self, options: &Options) -> Result<Option<Wallet>>;

    /// Follows a `load` that found nothing.
    #[doc(hidden)]
    async fn create(
        &mut self,
        options: &Options,
        settings: Settings,
        begin: impl FnOnce(&mut Shop) -> std::result::Result<(), Error>,
    ) -> Result<Wallet>;
}

/// The bank's key and its unit. The wallet believes only that key from then on, so all gateways that answer must agree on it.
pub async fn meet_bank(backend: &impl Backend, options: &Options) -> Result<(Point, String)> {
    let (began, mut failures) = (Instant::now(), 0);
    loop {
        let limit = options.patience.saturating_sub(began.elapsed()).clamp(SPARE_LIMIT, attempt_limit(failures));
        let doubt = match ask_each_gateway(backend, options, limit).await? {
            Ok((key, link)) => {
                link.pin(key);
                match Call::Keysets.attempt(&link, limit).await.into_result() {
                    Ok(Answer::Keysets(list) | Answer::OldKeysets(list)) => match list.into_iter().find(|it| it.active)
                    {
                        Some(active) => return Ok((key, active.unit)),
                        None => "the bank lists no active keyset".into(),
                    },
                    Ok(_) => "the bank answered another question".into(),
                    Err(failure) => failure.to_string(),
                }
            }
            Err(doubt) => doubt,
        };
        failures += 1;
        let Some(left) = options.patience.checked_sub(began.elapsed()) else {
            let doubt = doubt.replace("not known yet: ", "");
            return Err(WalletError::Unreachable(format!(
                "no wallet was made, since the bank has not answered ({doubt})"
            )));
        };
        let link = backend.link(options)?;
        link.sleep(link.pause(failures).min(left)).await;
    }
}

/// Gives the bank's key, and a link to just the first gateway that named it, since any other may be silent. The inner error says
/// why no gateway has answered.
async fn ask_each_gateway<B: Backend>(
    backend: &B,
    options: &Options,
    limit: Duration,
) -> Result<std::result::Result<(Point, B::Link), String>> {
    #[derive(Deserialize)]
    struct Info {
        pubkey: Point,
    }
    let mut found = Err(String::new());
    for url in &options.urls {
        let link = backend.link(&Options { urls: vec![url.clone()], ..options.clone() })?;
        let limit = if found.is_ok() { SPARE_LIMIT } else { limit };
        found = match (link.ask_bank("/v1/info", None, limit, Outcome::<Info>::from_http).await.into_result(), found) {
            (Ok(Info { pubkey }), Ok((key, _))) if pubkey != key => {
                return Err(WalletError::InvalidArgument("these are gateways of different banks".into()));
            }
            (_, Ok(first)) => Ok(first),
            (Ok(Info { pubkey }), Err(_)) => Ok((pubkey, link)),
            (Err(failure), Err(_)) => Err(failure.to_string()),
        };
    }
    Ok(found)
}
