//! The list of commands.

use crate::operate::{self, apply, keys, status, terms, vault};
use crate::terminal::{Folder, print};
use crate::{demo, dev, issue, node, setup, sizing, supervisor, treasury};
use anyhow::Result;
use clap::{Args, Parser, Subcommand};
use std::path::PathBuf;
use std::process::ExitCode;
use tallow_runtime::process;

/// A clearing bank for anonymous digital cash. Start with `tallow demo`.
#[derive(Debug, Parser)]
#[command(name = "tallow", version)]
pub struct Cli {
    #[command(subcommand)]
    command: Command,
}

#[derive(Debug, Subcommand)]
enum Command {
    /// Show payments surviving faults on a throw-away bank
    Demo,
    /// Run a three-zone bank on this machine, creating it if need be
    Dev(dev::Options),
    /// Print a token of new money, signed by the treasury
    Issue {
        #[command(flatten)]
        bank: Folder,
        /// Its value: a whole number of the smallest unit, such as 1250, or with a point, such as 12.50
        #[arg(required_unless_present = "uncollected", value_parser = issue::parse_amount)]
        amount: Option<tallow_cashu::amount::Typed>,
        /// Your id for it. The same id and amount always print the same token, and another amount gives exit status 3.
        /// `new` makes an id, and prints it on standard error before acting. Only a `dev` bank takes that by default
        #[arg(long, value_name = "ID", allow_hyphen_values = true, conflicts_with = "uncollected")]
        #[arg(value_parser = clap::builder::NonEmptyStringValueParser::new())]
        order: Option<String>,
        /// Issue nothing, but print again each token that nobody has collected, one a line
        #[arg(long, conflicts_with = "amount")]
        uncollected: bool,
    },
    /// Act as the core system: report and cancel deposits, collect payouts, and redeem expired coins
    ///
    /// Exit status: 0 done, 1 error, 3 refused for good, 4 not known yet, 5 a payment id was used before. After 4, run
    /// the same command again.
    Treasury {
        #[command(flatten)]
        bank: Folder,
        #[command(subcommand)]
        order: treasury::Order,
    },
    /// Hold, pay and receive coins
    Wallet(tallow_wallet::cli::Args),
    /// Take payments for shops, over HTTP
    Merchant(tallow_merchant::cli::Args),
    /// Send payments to a Cashu mint, time them, and check every answer
    Load(Box<tallow_load::Args>),
    /// Put a bank through faults, and check each promise from the outside
    Chaos(tallow_chaos::Args),

    /// Print a bank.toml that explains every setting
    Example {
        /// Print one for a bank on Kubernetes
        #[arg(long)]
        kubernetes: bool,
    },
    /// Look for mistakes in a bank.toml, list its nodes, and work out the disk and memory for a rate
    Check {
        /// The file
        #[arg(default_value = "bank.toml")]
        file: PathBuf,
        #[command(flatten)]
        traffic: sizing::Traffic,
    },
    /// Create the bank in bank.toml: its keys, its certificates and a bundle for each node
    Init(setup::InitOptions),
    /// Print the Kubernetes objects that run the bank in bank.toml, with its bundles as Secrets
    Manifests(setup::ManifestsOptions),
    /// Give a new bank's sequencers their first, empty log; it works once
    Format(node::format::Machine),
    /// Run a machine's nodes, and restart any that die
    Start(supervisor::Options),
    /// Run one node
    Node(node::Options),

    /// Show nodes, epochs and money, and whether a zone could be lost; exit 0 only if all is well
    Status(status::Options),
    /// Show where payments spend their time, hop by hop, and the slowest 1% most of all
    Trace(operate::trace::Options),
    /// Print every node's metrics address, as a file for Prometheus's file_sd_configs
    Targets(Folder),
    /// Recount the records against the totals; exit 0 only if they agree
    Audit {
        #[command(flatten)]
        bank: Folder,
        // It finds a change to a store's files up to a day sooner. It is off since 4 TB take hours, so turn it on after a
        // break-in or a failed audit. See journal/audit-summaries.md.
        /// Have even large stores read every record, in place of adding up their summaries
        #[arg(long)]
        recount: bool,
        /// Print JSON
        #[arg(long)]
        json: bool,
    },
    /// Print who made each of the last 1,000 changes, and when
    Changes {
        #[command(flatten)]
        bank: Folder,
        /// Print one JSON object a line
        #[arg(long)]
        json: bool,
    },
    /// Add, remove and list the operators who have a certificate of their own
    Operators {
        #[command(flatten)]
        bank: Folder,
        #[command(subcommand)]
        order: operate::operators::Order,
    },
    /// Print the bank's signed account of each day: what it owed, and what came in and went out
    Statement(operate::statement::Options),
    /// Check a file of statements without the bank; exit 0 only if it is signed and adds up
    VerifyStatement(operate::statement::VerifyOptions),
    /// Change the terms and the nodes of the running bank until it matches bank.toml
    Apply(apply::Options),
    /// Stage a new program on every node, and switch them all to it while clients wait
    Upgrade(operate::upgrade::Options),
    /// Write the bundles again from the vault, unless that is older than the bank
    Bundles(apply::BundlesOptions),
    /// Add to an old vault the seeds that it lacks
    ImportSeeds {
        #[command(flatten)]
        bank: Folder,
        /// A signer's bundle or data folder, or another vault
        #[arg(required = true, value_name = "FOLDER")]
        sources: Vec<PathBuf>,
    },
    /// Replace keys while the bank runs
    #[command(subcommand)]
    Rotate(keys::Rotate),
    /// Stop new spends of a keyset; retries still work
    Freeze(Epoch),
    /// Allow spends of a frozen keyset again
    Unfreeze(Epoch),
    /// After a theft and `rotate seed`, accept old coins only with proof that they were paid for; it cannot be undone
    Revoke(Folder),
    /// Stop new deposits or payouts; payments and retries still work
    Pause(terms::PauseOptions),
    /// Allow paused deposits or payouts again
    Resume(terms::PauseOptions),
    /// Tell a bank that doubts its clocks what time it is; locks may open and keysets expire for good
    ConfirmTime(operate::time::Options),
    /// Bring a stopped bank back from what its running nodes hold
    Recover(operate::recover::Options),
    /// Read the whole archive, without touching the bank; exit 0 only if a restore would get every record
    VerifyArchive(operate::archive::VerifyOptions),
    /// After an accepted loss, let deposits be minted again, once the core system has repeated its cancellations
    ResumeMints(operate::mints::Options),
}

#[derive(Debug, Args)]
struct Epoch {
    #[command(flatten)]
    bank: Folder,
    /// The keyset's epoch, as `tallow status` numbers it
    epoch: u32,
}

impl Cli {
    /// Carries out the command.
    pub fn run(self) -> Result<ExitCode> {
        process::keep_secrets()?;
        process::raise_file_limit();
        match self.command {
            Command::Demo => demo::run()?,
            Command::Dev(options) => dev::run(options)?,
            Command::Issue { bank, amount: Some(amount), order, .. } => {
                return issue::order::run(&bank.open()?, order.as_deref(), amount);
            }
            Command::Issue { bank, amount: None, .. } => issue::print_uncollected(&bank.open()?)?,
            Command::Treasury { bank, order } => {
                let folder = bank.open()?;
                let status = treasury::run(&folder, order)?;
                if status == ExitCode::SUCCESS {
                    setup::withdraw_permits(&folder);
                }
                return Ok(status);
            }
            Command::Wallet(args) => return tallow_wallet::cli::run(&args),
            Command::Merchant(args) => {
                crate::logs::start("merchant", tracing::level_filters::LevelFilter::INFO);
                tallow_merchant::cli::run(args)?;
            }
            Command::Load(args) => operate::load(&args)?,
            Command::Chaos(args) => return tallow_chaos::run(args),
            Command::Example { kubernetes: false } => print(tallow_setup::EXAMPLE.trim_end())?,
            Command::Example { kubernetes: true } => print(tallow_setup::KUBERNETES_EXAMPLE.trim_end())?,
            Command::Manifests(options) => setup::manifests(options)?,
            Command::Check { file, traffic } => setup::check(&file, &traffic)?,
            Command::Init(options) => setup::init(options)?,
            Command::Format(machine) => node::format::run(&machine)?,
            Command::Start(options) => supervisor::run(options)?,
            Command::Node(options) => return node::run(options),
            Command::Status(options) => return status::run(options),
            Command::Trace(options) => operate::trace::run(options)?,
            Command::Targets(bank) => setup::targets(&bank.open()?)?,
            Command::Audit { bank, recount, json } => return operate::audit(bank.open()?, recount, json),
            Command::Changes { bank, json } => operate::operators::print_changes(bank.open()?, json)?,
            Command::Operators { bank, order } => operate::operators::run(bank.open()?, order)?,
            Command::Statement(options) => operate::statement::run(options)?,
            Command::VerifyStatement(options) => operate::statement::verify(options)?,
            Command::Apply(options) => apply::run(options)?,
            Command::Upgrade(options) => operate::upgrade::run(options)?,
            Command::Bundles(options) => apply::bundles(options)?,
            Command::ImportSeeds { bank, sources } => vault::import_seeds(&bank.open()?, &sources)?,
            Command::Rotate(what) => keys::rotate(what)?,
            Command::Freeze(Epoch { bank, epoch }) => keys::freeze(bank.open()?, epoch, true)?,
            Command::ConfirmTime(options) => operate::time::confirm(options)?,
            Command::Unfreeze(Epoch { bank, epoch }) => keys::freeze(bank.open()?, epoch, false)?,
            Command::Revoke(bank) => operate::revoke::run(bank.open()?)?,
            Command::Pause(options) => terms::pause(options, true)?,
            Command::Resume(options) => terms::pause(options, false)?,
            Command::Recover(options) => return operate::recover::run(options),
            Command::VerifyArchive(options) => return operate::archive::verify(options),
            Command::ResumeMints(options) => operate::mints::resume(options)?,
        }
        Ok(ExitCode::SUCCESS)
    }
}
