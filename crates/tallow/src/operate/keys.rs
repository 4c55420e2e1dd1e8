//! What to do when a key is due for replacement, or may have been stolen.

use super::Operator;
use super::apply::{open_vault, vet_with_bank};
use super::presence::{self, Presence};
use super::vault::{self, Inquiry};
use crate::terminal::{Folder, print};
use anyhow::{Result, bail, ensure};
use std::time::{Duration, Instant, SystemTime};
use tallow_admin::{Change, ReadView, WithConsent, WithoutSpares};
use tallow_protocol::{Authorities, Role};
use tallow_setup::{BankFolder, Bundle, Error, KeyRotation, PlannedNode, Vault};

/// Long enough for a person to copy bundles.
const COPY_PATIENCE: Duration = Duration::from_secs(600);
/// Long enough for a node to notice files that have been copied.
const RELOAD_TIME: Duration = Duration::from_secs(10);
/// No authority's version comes near this, so a node's metrics cannot use up the numbers.
const VERSION_MAX: u64 = 1 << 48;

#[derive(Debug, clap::Subcommand)]
pub enum Rotate {
    /// Sign new coins under a new seed, as soon as every signer has it
    Seed {
        #[command(flatten)]
        bank: Folder,
        /// First give up a seed that no vault or signer has, as `tallow status` names it. Its coins cannot be spent unless it is found
        #[arg(long, value_name = "SEED")]
        give_up: Vec<tallow_protocol::Fingerprint>,
    },
    /// Replace the treasury's key; notes that the old one signed can no longer be spent
    Treasury(Folder),
    /// Make or replace the key in feeds/, which reads deposits and payouts and can do nothing else
    FeedKey(Folder),
    /// Take the next of the three steps that replace the certificate authority and every certificate
    Certificates {
        #[command(flatten)]
        bank: Folder,
        // It takes one copy of the bundles in place of three, and no old key. The time saved was not measured. It is
        // off since the bank stops during the copy, so turn it on when the authority's key is lost or stolen. See
        // journal/old-vaults.md.
        /// Take all three in one, without the old authority's key. The bank stops until the bundles are copied
        #[arg(long)]
        at_once: bool,
    },
}

pub fn rotate(what: Rotate) -> Result<()> {
    let (Rotate::Seed { bank, .. }
    | Rotate::Treasury(bank)
    | Rotate::FeedKey(bank)
    | Rotate::Certificates { bank, .. }) = &what;
    let operator = Operator::open(bank.open()?)?;
    match what {
        Rotate::Seed { give_up, .. } => {
            give_up.into_iter().try_for_each(|it| give_up_seed(&operator, it)).and_then(|()| seed(operator))
        }
        Rotate::Treasury(_) => treasury(&operator),
        Rotate::FeedKey(_) => feed_key(&operator),
        Rotate::Certificates { at_once: false, .. } => certificates(&operator),
        Rotate::Certificates { at_once: true, .. } => certificates_at_once(&operator),
    }
}

fn give_up_seed(operator: &Operator, seed: tallow_protocol::Fingerprint) -> Result<()> {
    let is_held = Inquiry::begin(operator)?.vault.holdings().seeds.contains(&seed);
    ensure!(!is_held, "vault/ has the seed {seed}; run `tallow bundles`, and copy machines/ to the machines");
    operator.acting_as(Role::Vault)?.run(Change::GiveUpSeed(seed))
}

/// Always a fresh seed, since one left by an interrupted run may have been stolen meanwhile.
fn seed(operator: Operator) -> Result<()> {
    let mut vault = open_vault(&operator)?.0.settle(&operator)?;
    let seed = vault.add_seed()?;
    vault::publish(&operator, &vault)?;
    print("Back up vault/ now. Then copy machines/ to the machines; each signer takes up the new seed by itself.")?;
    crate::setup::remind_of_key_source(&operator.plan)?;
    let operator = Operator { patience: COPY_PATIENCE, ..operator };
    operator.acting_as(Role::Vault)?.run(WithoutSpares(Change::Reseed(seed), operator.plan.spares()))?;
    operator.folder.keep_last_seen_in_vault()?;
    operator.await_archive()?;
    print("Back up vault/ again, since it now has the new seed's keysets too.")?;
    print(
        "New coins are signed under the new seed. Old ones can still be spent, so after a theft, run `tallow revoke`.",
    )
}

/// What entitles an operator to replace the treasury's key or that of the feeds.
enum Warrant {
    Vault,
    TreasuryKey,
}

impl Warrant {
    /// The vault comes first, since the key may be lost, or a thief may have replaced it.
    fn find(Operator { folder, plan, .. }: &Operator) -> Result<Self> {
        match folder.settings_as(Role::Vault, plan) {
            Ok(_) => Ok(Self::Vault),
            Err(_) if folder.treasury_key_path().exists() => Ok(Self::TreasuryKey),
            Err(error) if folder.holds(Role::Vault) => Err(error.into()),
            Err(_) => bail!("this takes treasury/ or vault/, and neither is in {}", folder.path().display()),
        }
    }

    fn make(self, change: Change, operator: &Operator) -> Result<()> {
        match self {
            Self::Vault => operator.acting_as(Role::Vault)?.run(change),
            Self::TreasuryKey => operator.run(WithConsent { change, key: operator.folder.treasury_key()? }),
        }
    }
}

fn feed_key(operator: &Operator) -> Result<()> {
    let (warrant, rotation) = (Warrant::find(operator)?, KeyRotation::of_feeds(&operator.folder)?);
    let view = operator.run(ReadView)?;
    operator.folder.add_successors(&view.later_receipt_keys)?;
    let key = rotation.next_key(&view.controls.feed_keys)?;
    warrant.make(Change::FeedKeys(vec![key]), operator)?;
    rotation.finish()?;
    operator.await_archive()?;
    print("The new key in feeds/ reads deposits and payouts, and no earlier feed key does.")
}

fn treasury(operator: &Operator) -> Result<()> {
    let (warrant, rotation) = (Warrant::find(operator)?, KeyRotation::of_treasury(&operator.folder)?);
    let view = operator.run(ReadView)?;
    operator.folder.add_successors(&view.later_receipt_keys)?;
    let key = rotation.next_key(&view.treasury_keys)?;
    let has_vault = matches!(warrant, Warrant::Vault);
    warrant.make(Change::TreasuryKeys(vec![key]), operator)?;
    rotation.finish()?;
    // A restore trusts no treasury key that only the archive knows, since any store could have written that.
    if has_vault {
        operator.folder.keep_last_seen_in_vault()?;
    }
    operator.await_archive()?;
    print("Only the new key in treasury/ can issue money now.")?;
    print(match has_vault {
        true => "Back up vault/ again, so that a restore keeps this key.",
        false => "vault/ does not know this key, so after a restore from the archive, run this again beside vault/.",
    })
}

/// A new key is on disk before the log names it, and the log has each step before any bundle does.
fn certificates(operator: &Operator) -> Result<()> {
    let mut vault = open_vault(operator)?.0.settle(operator)?;
    ensure!(vault.authorities.is_numbered(), "no node's metrics can be read, so the step that is due is not known");
    await_certificates(operator, &vault)?;
    let next = match vault.authorities.advance() {
        Some(next) => next,
        None => vault.add_authority().map(|fresh| vault.authorities.introduce(fresh))?,
    };
    operator.acting_as(Role::Vault)?.run(Change::Authorities(next.clone()))?;
    vault.authorities = next;
    vault::publish(operator, &vault)?;
    operator.await_archive()?;
    let (step, done, then) = match vault.authorities.step() {
        1 => (1, "the bundles trust a new authority beside the old", "Back up vault/, and run this again."),
        2 => (2, "the bundles hold certificates from the new authority", "Then run this again."),
        _ => (3, "the bank no longer trusts the old authority", "Then back up vault/."),
    };
    print(format_args!(
        "Step {step} of 3: {done}.\nCopy machines/ to every machine, and admin/, auditor/ and operators/ to their holders. {then}"
    ))
}

/// Any vault can do this safely, however old, because a fresh authority brings back nobody who was shut out.
fn certificates_at_once(operator: &Operator) -> Result<()> {
    let mut inquiry = Inquiry::begin(operator)?;
    let holdings = inquiry.vault.holdings();
    if let Ok(likely) = holdings.likely_authorities(&inquiry.evidence)
        && inquiry.vault.admin_credentials(&likely).is_ok()
        && let Some((view, true)) = inquiry.ask_log(&likely, vault::GLANCE)?
    {
        let own = std::mem::replace(&mut inquiry.vault.authorities, likely);
        vet_with_bank(operator, &mut inquiry.vault, &view)?.refuse_any(&inquiry.vault)?;
        inquiry.vault.authorities = own;
    }
    holdings.check_seeds(&inquiry.evidence).map_err(Error::from)?;
    inquiry.follow_removals();
    inquiry.check_roster()?;
    let Inquiry { mut vault, evidence, .. } = inquiry;
    // The bank may be at a step that nothing here has seen. Steps are far rarer than seconds, so the time is past it.
    let seen = evidence.iter().map(|seen| seen.authorities.version).filter(|version| *version < VERSION_MAX);
    let version = seen.fold(vault.authorities.version, u64::max).max(SystemTime::UNIX_EPOCH.elapsed()?.as_secs());
    vault.authorities = Authorities::sole(vault.add_authority()?, version + 1);
    vault::publish(operator, &vault)?;
    print(
        "The bundles trust only a new authority, and a node that has its new bundle cannot talk to one that has not.\n\
         Copy machines/ to every machine now, and admin/ to every operator. Then run `tallow bundles`, and back up vault/.",
    )
}

/// A node that is two steps behind the others is cut off, so a step waits until running nodes have taken the last.
fn await_certificates(Operator { folder, plan, .. }: &Operator, vault: &Vault) -> Result<()> {
    for member in vault.roster.members() {
        let name = &member.name;
        ensure!(
            plan.node(name).is_some(),
            "{name} is not in bank.toml, so it would be cut off; first run `tallow apply`"
        );
    }
    let nodes = presence::planned(plan, vault.roster.members());
    let digest = |(_, node): &presence::Node| Ok(Bundle::open(&folder.bundle_path(node))?.credentials()?.digest());
    let digests: Vec<_> = nodes.iter().map(digest).collect::<Result<_>>()?;
    let began = Instant::now();
    loop {
        let (mut behind, mut hidden, mut silent) = (Vec::new(), None, Vec::new());
        for (((_, node), digest), presence) in nodes.iter().zip(&digests).zip(presence::look(&nodes)) {
            match presence {
                Presence::Up(page) if page.contains(digest) => {}
                Presence::Up(_) => behind.push(node.name.as_str()),
                Presence::Hidden => hidden = Some(node),
                Presence::Silent => silent.push(*node),
            }
        }
        if behind.is_empty() && hidden.is_none() && silent.is_empty() {
            return Ok(());
        }
        if began.elapsed() >= RELOAD_TIME {
            ensure!(behind.is_empty(), "first copy machines/ again; these nodes lack it: {}", behind.join(", "));
            if let Some(node) = hidden.or_else(|| silent.iter().find(|node| vault::is_listening(node))) {
                let PlannedNode { name, metrics_address, .. } = node;
                bail!(
                    "{name} is running, but its metrics at {metrics_address} cannot be read, so it may lack the \
                     last step. Run this where that port can be reached, or stop the node."
                );
            }
            let silent: Vec<_> = silent.iter().map(|node| node.name.as_str()).collect();
            eprintln!("warning: no answer, so make sure that they get their bundles: {}", silent.join(", "));
            return Ok(());
        }
        std::thread::sleep(Duration::from_millis(200));
    }
}

pub fn freeze(folder: BankFolder, epoch: u32, frozen: bool) -> Result<()> {
    Operator::open(folder)?.change(Change::Freeze { epoch, frozen })?;
    print(format_args!("Epoch {epoch} is {}.", if frozen { "frozen" } else { "no longer frozen" }))
}
