//! What an operator can have done to a folder. A server that has the folder carries it out, and otherwise the command does.

use crate::bank::not_known_yet;
use crate::merchant::Merchant;
use crate::problem::Code;
use crate::profile::{Profile, Webhook, key_digest};
use crate::shop::{PATIENCE, once_ready};
use crate::{keys, lock, restores, webhooks};
use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};
use std::path::PathBuf;
use std::time::Duration;
use tallow_cashu::{Hex, Point};
use tallow_wallet::cli::Line;
use tallow_wallet::{Failure, KeyError, Origin, Settings, Shop, StorageKey, random};
use url::Url;

const UNHEARD: &str = "the shop has yet to learn from the bank which of its coins have expired, so run this again";

#[derive(Serialize, Deserialize)]
pub enum Command {
    AddShop { name: String, settings: Box<Settings>, profile: Box<Profile>, words: Words },
    Configure { name: String, changes: Changes },
    Shops,
    Gateways { bank: Point, line: Line },
    Backup { target: PathBuf },
    Resume,
    Expired { name: String },
    CheckStorageKey { fingerprint: Hex<32> },
}

/// Who may have used a new shop's words before.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub enum Words {
    Unused,
    OfThisWallet,
    OfAnyWallet,
}

#[derive(Clone, Debug, clap::Args, Serialize, Deserialize)]
pub struct Changes {
    /// Post the shop's events to this URL
    #[arg(long, value_name = "URL", value_parser = web_url)]
    webhook: Option<Url>,
    /// Post them nowhere, and forget the secret that signs them
    #[arg(long, conflicts_with = "webhook")]
    no_webhook: bool,
    /// Serve a teller page. TEXT tells customers where to send their transfers
    #[arg(long, value_name = "TEXT", value_parser = clap::builder::NonEmptyStringValueParser::new())]
    teller: Option<String>,
    /// Serve none
    #[arg(long, conflicts_with = "teller")]
    no_teller: bool,
    /// Replace the shop's key, and print the new one
    #[arg(long)]
    new_key: bool,
}

pub fn web_url(text: &str) -> Result<Url, &'static str> {
    Url::parse(text)
        .ok()
        .filter(|url| ["http", "https"].contains(&url.scheme()))
        .ok_or("it is not an http:// or https:// URL")
}

fn fingerprint_of(key: &StorageKey) -> Hex<32> {
    Hex(key.alias(b"fingerprint"))
}

impl Command {
    /// One that fails unless the folder is encrypted under this key.
    pub fn check_storage_key(key: &StorageKey) -> Self {
        Self::CheckStorageKey { fingerprint: fingerprint_of(key) }
    }

    /// Returns what to print. Calls must not overlap.
    pub async fn carry_out(self, merchant: &Merchant) -> Result<Value> {
        match self {
            Self::AddShop { name, settings, profile, words } => {
                let origin = match words {
                    Words::Unused => None,
                    Words::OfThisWallet => Some(Origin::Current),
                    Words::OfAnyWallet => Some(Origin::Unknown),
                };
                let begin = move |shop: &mut Shop| {
                    let Some(origin) = origin else { return Ok(()) };
                    // Its webhook is set later, and must still get the `restored` event.
                    webhooks::pin_cursor(shop, false)?;
                    restores::note(shop).and_then(|()| shop.restore(origin, origin.gap()))
                };
                merchant.add(&name, *settings, *profile, begin).await.map(|()| Value::Null)
            }
            Self::Configure { name, changes } => configure(merchant, &name, changes).await,
            Self::Shops => Ok(merchant.shops().iter().map(|it| describe(&it.name, &lock(&it.profile))).collect()),
            Self::Gateways { bank, line } => change_gateways(merchant, bank, line).await,
            Self::Expired { name } => expired(merchant, &name).await,
            Self::CheckStorageKey { fingerprint } => {
                let own = merchant.storage_key.as_ref().ok_or(KeyError::NotEncrypted)?;
                ensure!(fingerprint_of(own) == fingerprint, KeyError::Wrong);
                Ok(Value::Null)
            }
            Self::Resume => resume(merchant).await,
            Self::Backup { target } => {
                merchant.back_up(&target).await.map(|()| json!({ "folder": target.to_string_lossy() }))
            }
        }
    }
}

fn describe(name: &str, profile: &Profile) -> Value {
    let gateways: Vec<_> = profile.line.urls.iter().map(|url| tallow_client::public_url(url)).collect();
    let webhook = profile.webhook.as_ref().map(|it| tallow_client::public_url(it.url.as_str()));
    json!({ "name": name, "gateways": gateways, "webhook": webhook, "teller": profile.teller })
}

async fn configure(merchant: &Merchant, name: &str, changes: Changes) -> Result<Value> {
    let shop = merchant.shop(name).with_context(|| format!("there is no shop named {name}"))?;
    let mut profile = lock(&shop.profile).clone();
    let key = changes.new_key.then(|| shop.keys.next(profile.key_number));
    let secret = profile.webhook.as_ref().map(|it| it.secret);
    let webhook = changes.webhook.map(|url| Webhook { url, secret: secret.unwrap_or(Hex(random())) });
    profile.webhook = webhook.or(profile.webhook).filter(|_| !changes.no_webhook);
    profile.teller = changes.teller.or(profile.teller).filter(|_| !changes.no_teller);
    if let Some((key, number)) = &key {
        (profile.key_digest, profile.key_number) = (key_digest(key), *number);
    }

    let saved = profile.clone();
    shop.write(move |shop| {
        webhooks::place_cursor(shop, secret.is_some())?;
        let old = Profile::of(shop)?.key_digest;
        if old != saved.key_digest {
            keys::replace(shop, old)?;
        }
        saved.save(shop)
    })
    .await?;
    let mut shown = describe(name, &profile);
    shown["webhook_secret"] = profile.webhook.as_ref().map(Webhook::shown_secret).into();
    if let Some((key, _)) = key {
        shown["key"] = key.into();
    }
    let old = std::mem::replace(&mut *lock(&shop.profile), profile.clone());
    if old.webhook != profile.webhook {
        merchant.restart_webhook(&shop);
    }
    if changes.new_key {
        shop.partition.errand(crate::partition::Store::outdate_copies).await?;
        let wait = if merchant.is_online() { PATIENCE } else { Duration::ZERO };
        shown["bank_knows"] = keys::does_bank_know(&shop, wait).await.unwrap_or(false).into();
    }
    Ok(shown)
}

async fn change_gateways(merchant: &Merchant, bank: Point, line: Line) -> Result<Value> {
    let mut changed = Vec::new();
    for partition in merchant.partitions().iter().filter(|it| it.bank.key == bank) {
        partition.bank.set_line(&line)?;
        let (saved, mint) = (line.clone(), partition.bank.client().gateways()[0].clone());
        let change = move |turn: &mut tallow_wallet::Turn| {
            let names = turn.shop_names()?;
            for name in &names {
                let shop = &mut turn.shop(name)?;
                shop.set_mint(&mint);
                Profile { line: saved.clone(), ..Profile::of(shop)? }.save(shop)?;
            }
            Ok(names)
        };
        changed.extend(partition.errand(|store| store.wallet.turn(change)).await?);
    }
    ensure!(!changed.is_empty(), "nothing was changed, since no shop uses that bank, whose key is {bank}");
    changed.iter().filter_map(|name| merchant.shop(name)).for_each(|shop| lock(&shop.profile).line = line.clone());
    Ok(json!({ "shops": changed }))
}

/// Drops the shop's expired coins that have been redeemed, and gives the rest as a token.
async fn expired(merchant: &Merchant, name: &str) -> Result<Value> {
    let shop = merchant.shop(name).with_context(|| format!("there is no shop named {name}"))?;
    if !merchant.is_online() {
        // Going online finishes saved orders and renews coins, behind the back of a server that has the original folder.
        let is_copy = shop.read(|shop| Ok(restores::is_held(shop)?)).await?;
        ensure!(
            !is_copy,
            "this folder is a copy. Use the server's own, or if that is lost, first run `tallow merchant resume`"
        );
        shop.partition.go_online()?;
    }
    // A server that has since been cut off from the bank still has its last answer.
    shop.write(|shop| {
        shop.ask_bank_again();
        Ok(())
    })
    .await?;
    let known = |shop: &mut Shop| match shop.knows_expired_coins()? {
        true => Ok(shop.expired_coins()?),
        false => Err(not_known_yet()),
    };
    let coins = once_ready(|| shop.read(known)).await.map_err(|problem| match problem.code {
        Code::BankUnavailable => Failure::Unknown(UNHEARD.into()).into(),
        _ => anyhow::Error::from(problem),
    })?;
    let client = shop.partition.bank.client();
    let redeemed = tokio::task::spawn_blocking(move || tallow_wallet::orders::redeemed_among(&coins, &client)).await?;
    shop.write(move |shop| {
        shop.drop_redeemed(&redeemed);
        Ok(())
    })
    .await?;
    let token = shop.read(|shop| Ok(shop.expired_token()?)).await?;
    Ok(json!({ "amount": token.as_ref().map_or(0, |it| it.amount()), "token": token.map(|it| it.to_string()) }))
}

async fn resume(merchant: &Merchant) -> Result<Value> {
    let mut resumed = Vec::new();
    for partition in merchant.partitions() {
        let change = |turn: &mut tallow_wallet::Turn| {
            let mut names = Vec::new();
            for name in turn.shop_names()? {
                let was_held = restores::resume(&mut turn.shop(&name)?)?;
                names.extend(was_held.then_some(name));
            }
            Ok(names)
        };
        resumed.extend(partition.errand(move |store| store.wallet.turn(change)).await?);
    }
    Ok(json!({ "shops": resumed }))
}
