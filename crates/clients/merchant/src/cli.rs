//! The commands of `tallow merchant`. Results go to standard output as JSON, and remarks to standard error.

use crate::command::{Changes, Command, Words};
use crate::keys::Keys;
use crate::merchant::Merchant;
use crate::profile::{Profile, key_digest, parse_name};
use crate::{bank, control, serve};
use anyhow::{Context, Result, ensure};
use serde_json::{Value, json};
use std::io::Write;
use std::path::{Path, PathBuf, absolute};
use std::time::Duration;
use tallow_cashu::{Hex, Point};
use tallow_wallet::cli::{ENCRYPTED, Line, read_words, remark};
use tallow_wallet::{Failure, Origin, Seed, Settings, StorageKey, generate_words, random, read_text};

/// How long a command waits for the bank.
const PATIENCE: Duration = Duration::from_secs(20);

const UNTOLD: &str = "The old key no longer works here, but the bank has not been told yet. The server does that once it \
                      runs and the shop has a coin. Until then, replace the key again if you restore a snapshot of the disk.";

/// The command line.
#[derive(Debug, clap::Args)]
pub struct Args {
    /// The merchant's folder, which holds the shops' money
    #[arg(long, default_value = "merchant", global = true)]
    dir: PathBuf,
    /// A file outside that folder, with the 64 random hex digits under which the shops are encrypted
    #[arg(long, global = true, value_name = "FILE")]
    storage_key: Option<PathBuf>,
    #[command(subcommand)]
    action: Action,
}

#[derive(Debug, clap::Subcommand)]
enum Action {
    /// Add a shop, and print its key and its words. It creates the folder if need be
    AddShop {
        /// Its name in URLs
        #[arg(value_parser = parse_name)]
        name: String,
        #[command(flatten)]
        line: Line,
        /// Restore a shop from the words in this file, or - to type them
        #[arg(long, value_name = "FILE")]
        words: Option<PathBuf>,
    },
    /// Serve the shops' API on one port, and their payers on another
    Serve(serve::Options),
    /// Change a shop's webhook, teller or key, and print its settings
    Configure {
        /// The shop
        name: String,
        #[command(flatten)]
        changes: Changes,
    },
    /// List the shops
    Shops,
    /// Replace the gateways of every shop that uses their bank
    Gateways(Line),
    /// Copy all shops into a new folder, which `serve` can run from
    Backup {
        /// The new folder
        folder: PathBuf,
    },
    /// Encrypt a folder that was made without --storage-key. Stop its server first
    Encrypt,
    /// Allow refunds and withdrawals in a restored folder, once you have repeated each `configure --new-key` that it lacks
    Resume,
    /// Print a shop's expired coins as a token, which the bank's operator can redeem for a new one
    Expired {
        /// The shop
        name: String,
    },
}

/// Does what the command line says. It changes the working folder.
pub fn run(args: Args) -> Result<()> {
    tallow_runtime::process::abort_on_panic();
    let dir = absolute(&args.dir)?;
    ensure!(
        Merchant::exists(&dir) || matches!(args.action, Action::AddShop { .. }),
        "there is no shop in {}; add one with `tallow merchant add-shop`",
        args.dir.display()
    );
    let key = args.storage_key.as_deref().map(|file| StorageKey::read(file, &dir)).transpose()?;
    let runtime = tokio::runtime::Builder::new_multi_thread().enable_all().build()?;
    let carry_out =
        |command| runtime.block_on(async { control::enter(&dir, key.as_ref()).await?.carry_out(command).await });
    let result = match args.action {
        Action::Serve(options) => {
            let served = runtime.block_on(serve::run(&dir, key.as_ref(), options));
            // A request that is still at the bank is sent again after the next start.
            runtime.shutdown_background();
            return served;
        }
        Action::AddShop { name, line, words } => {
            let (command, secrets) = new_shop(name.clone(), line.absolute()?, words.as_deref())?;
            let is_taken = carry_out(Command::Shops)?.as_array().into_iter().flatten().any(|it| it["name"] == name);
            // New words can never be shown again, so their shop is added only once they are out.
            if words.is_none() && !is_taken {
                print(&secrets).and_then(|()| carry_out(command))?;
            } else {
                carry_out(command).and_then(|_| print(&secrets))?;
            }
            remark("Keep both, since they are shown only once. Whoever has the key or the words has the money.");
            return Ok(());
        }
        Action::Configure { name, changes } => {
            let shown = carry_out(Command::Configure { name, changes })?;
            if shown["bank_knows"] == false {
                remark(UNTOLD);
            }
            shown
        }
        Action::Expired { name } => {
            let coins = carry_out(Command::Expired { name });
            runtime.shutdown_background();
            // The shop may have finished saved orders meanwhile, so status 1 would be untrue of the money.
            return print(&coins?).map_err(|error| Failure::Unknown(format!("{error:#}")).into());
        }
        Action::Encrypt => {
            Merchant::encrypt(&dir, key.as_ref().context("give the key's file with --storage-key")?)?;
            remark(ENCRYPTED);
            json!({ "encrypted": true })
        }
        Action::Resume => carry_out(Command::Resume)?,
        Action::Shops => carry_out(Command::Shops)?,
        Action::Gateways(line) => carry_out(Command::Gateways { bank: bank_key(&line)?, line: line.absolute()? })?,
        Action::Backup { folder } => carry_out(Command::Backup { target: absolute(folder)? })?,
    };
    print(&result)
}

fn print(result: &Value) -> Result<()> {
    Ok(writeln!(std::io::stdout(), "{result}")?)
}

/// The command that adds a shop, and its secrets.
fn new_shop(name: String, line: Line, words_file: Option<&Path>) -> Result<(Command, Value)> {
    let (phrase, words) = match words_file {
        None => (generate_words(random()[..16].try_into()?), Words::Unused),
        Some(file) => {
            let phrase = read_words(&read_text(file)?).context("these are not a shop's words")?;
            let is_own = Origin::of(&phrase) == Origin::Current;
            (phrase, if is_own { Words::OfThisWallet } else { Words::OfAnyWallet })
        }
    };
    let client = bank::connect(&line, PATIENCE)?;
    let settings = Box::new(Settings {
        mint: client.gateways()[0].clone(),
        unit: client.active_keyset().into_result().context("cannot reach the bank")?.info.unit,
        receipt_key: bank_key(&line)?,
        seed: Seed(Hex(phrase.to_seed(""))),
    });
    let (key, key_number) = Keys::new(&settings).next(0);
    let profile = Box::new(Profile { line, key_digest: key_digest(&key), key_number, webhook: None, teller: None });
    Ok((Command::AddShop { name, settings, profile, words }, json!({ "key": key, "words": phrase.to_string() })))
}

/// The key of the one bank that all these gateways belong to.
fn bank_key(line: &Line) -> Result<Point> {
    let ask = |url: &String| {
        let client = bank::connect(&Line { urls: vec![url.clone()], ca: line.ca.clone() }, PATIENCE)?;
        client.receipt_key().into_result().context("nothing was changed, since a gateway did not give its bank's key")
    };
    let keys = line.urls.iter().map(ask).collect::<Result<Vec<_>>>()?;
    ensure!(keys.iter().all(|key| *key == keys[0]), "nothing was changed, since these are gateways of several banks");
    Ok(keys[0])
}
