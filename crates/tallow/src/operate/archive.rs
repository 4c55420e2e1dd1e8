//! `tallow verify-archive`, and the archive's part in `tallow recover`.

use super::{Operator, PROGRESS_EVERY};
use crate::terminal::{Folder, print};
use anyhow::{Context, Result, anyhow, bail, ensure};
use serde_json::json;
use std::cell::RefCell;
use std::process::ExitCode;
use std::rc::Rc;
use std::time::Instant;
use tallow_admin::{CheckBundles, Evidence, RecoverOptions};
use tallow_archive::{ArchiveInputCopy, Error};
use tallow_protocol::Slots;
use tallow_setup::ArchiveAccess;

/// How many damaged objects are named for people.
const NAMES_MAX: usize = 20;

const LACKS_SEED: &str = "the vault lacks a seed that the archived bank uses, and the archive holds no seeds. Put back a copy of \
    the vault from after the last `tallow rotate seed`, or run `tallow import-seeds` on a signer's bundle or data folder. Then run \
    `tallow bundles`, copy machines/ to the machines, and run this again.";

const REVOKES_NODES: &str = "the archived bank no longer trusts the certificates that this vault has issued, so nothing was \
    changed. Run `tallow bundles`, copy machines/ to the machines, and run this again.";

#[derive(Debug, clap::Args)]
pub struct VerifyOptions {
    #[command(flatten)]
    bank: Folder,
    /// Print JSON
    #[arg(long)]
    json: bool,
}

pub fn verify(VerifyOptions { bank, json }: VerifyOptions) -> Result<ExitCode> {
    let folder = bank.open()?;
    let access = folder
        .archive()?
        .context("this takes a vault/ that names an archive; if bank.toml has one, run `tallow bundles` there")?;
    // A restore would go by the plan.
    let planned = folder.plan().ok().and_then(|plan| plan.archive);
    ensure!(
        planned.map_or(Ok(true), |planned| folder.is_planned(&access, &planned))?,
        "the archive of vault/ is not the one in bank.toml, so neither was read; run `tallow apply`, or for a restore or a \
         drill `tallow bundles`"
    );
    let archive = access.open()?;
    let (url, mut shown_at) = (archive.url(), Instant::now());
    let progress = |objects| {
        if shown_at.elapsed() >= PROGRESS_EVERY {
            eprintln!("  {objects} objects read");
            shown_at = Instant::now();
        }
    };
    let found = archive.verify(|chunk| tallow_store::is_sound_chunk(chunk), progress);
    let found = found.with_context(|| format!("cannot read {url}"))?;
    if let Err(error) = archive.note_damage(&found) {
        eprintln!("warning: the bank was not told of the damage, and mends it only once a scrub finds it: {error}");
    }
    let (state, damage) = (&found.catalogue.tip.state, &found.damage);
    let end = (found.objects > 0 && found.catalogue.tip.number > 0).then_some((state.mark.position, state.time));
    let books_position = found.summary.as_ref().map(|summary| summary.history.head().position);
    let restorable = 100.0 * f64::from(found.restorable.count()) / f64::from(Slots::ALL.count());
    let (objects, bases) = (found.objects, found.catalogue.bases.len());
    if json {
        let (position, time) = end.unzip();
        print(json!({
            "url": url, "sound": found.is_sound(), "position": position, "time": time, "books_position": books_position,
            "objects": objects, "bases": bases, "restorable_percent": restorable, "damage": damage,
            "unreadable": found.unreadable,
        }))?;
    } else if end.is_none() && damage.is_empty() && found.unreadable.is_empty() {
        print(format_args!(
            "{url} HOLDS NO LOG under this bank's key; check `url` and `key_number`, and use the newest copy of vault/."
        ))?;
    } else {
        if let Some((position, time)) = end {
            let time = tallow_protocol::format_time(time);
            print(format_args!(
                "{url} ends at position {position}, of {time}. It has {objects} sound objects, and {bases} bases."
            ))?;
        }
        for (names, what) in [(damage, "MISSING OR DAMAGED"), (&found.unreadable, "UNREADABLE FOR NOW")] {
            names.iter().take(NAMES_MAX).try_for_each(|name| print(format_args!("{what}: {name}")))?;
            if names.len() > NAMES_MAX {
                print(format_args!("So are {} more.", names.len() - NAMES_MAX))?;
            }
        }
        print(match (books_position, found.restorable.covers(Slots::ALL)) {
            _ if state.is_abandoned => format!("IT IS OUT OF DATE: {}.", archive.why_abandoned(found.summary.as_ref())),
            _ if !found.unreadable.is_empty() => {
                "THE BUCKET HAS FAILED TO READ SOME OBJECTS, which is no sign of damage; run this again.".into()
            }
            (None, _) => "NO RESTORE IS POSSIBLE, since no copy of the books is left.".into(),
            (_, false) => format!(
                "A RESTORE COULD LACK RECORDS: only {restorable:.1}% of the keys are sure to have all of theirs."
            ),
            (Some(at), _) if !found.has_books() => format!("A RESTORE WOULD HAVE THE BOOKS ONLY AS OF POSITION {at}."),
            _ => "A restore would get the books and every record up to there.".into(),
        })?;
    }
    Ok(if found.is_sound() { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}

/// The last failure of the archive during a recovery.
#[derive(Clone, Default)]
pub struct Trouble(Rc<RefCell<Option<String>>>);

impl Trouble {
    fn note(&self, error: &Error) {
        let advice = match error {
            Error::Damaged(_) | Error::DamagedBase(_) => {
                "put a sound copy back, or give up the spends that depend on it with --skip-damaged-objects"
            }
            Error::Incomplete => {
                "start any store that has those records, or give up the spends that it lacks with --skip-damaged-objects"
            }
            _ => "trying again",
        };
        self.warn(format!("the archive: {error}; {advice}"));
    }

    fn warn(&self, trouble: String) {
        if self.0.replace(Some(trouble.clone())).is_none() {
            eprintln!("warning: {trouble}");
        }
    }

    /// Adds it to the error of a recovery that it may have held up.
    pub fn explain(&self, error: anyhow::Error) -> anyhow::Error {
        self.0.take().map(|trouble| anyhow!("{error:#}\n{trouble}")).unwrap_or(error)
    }
}

/// The bank's archive, if it has one. Only a recovery that the logs prove to lose nothing goes on without it unasked.
pub fn input_copy(
    operator @ Operator { folder, plan, .. }: &Operator,
    options: &RecoverOptions,
    skips_damage: bool,
    trouble: &Trouble,
) -> Result<Option<ArchiveInputCopy>> {
    let open = |access: ArchiveAccess| {
        let (archive, trouble) = (access.open()?, trouble.clone());
        let url = archive.url();
        let input_copy = ArchiveInputCopy::open(
            archive.clone(),
            |call| _ = std::thread::spawn(call),
            skips_damage,
            move |it| trouble.note(it),
        );
        let input_copy = input_copy.with_context(|| format!("cannot read the archive at {url}"))?;
        if input_copy.as_ref().and_then(|it| it.summary().ledger.archive).is_some_and(|named| !archive.is_named(named))
        {
            eprintln!("{}", super::archive_change::UNTOLD);
        }
        input_copy.with_context(|| format!("{url} holds nothing that this bank's key opens; check `url` and `key_number`, and use the newest copy of vault/"))
    };
    let is_past_proof = options.accepted_loss.is_some() || options.disks_are_current;
    let opened = match (folder.archive()?, &plan.archive) {
        (None, None) if !is_past_proof || operator.quietly(CheckBundles(None))?.is_empty() => return Ok(None),
        (None, None) => {
            Err(anyhow!("the bank has an archive that bank.toml lacks; name it there, and run `tallow bundles`"))
        }
        (None, Some(_)) => {
            Err(anyhow!("bank.toml names an archive whose key is not here; run `tallow bundles` beside vault/"))
        }
        (Some(access), _) => refuse_other_places(operator, &access, options).map(|()| open(access))?,
    };
    match opened {
        Ok(input_copy) => {
            // The vault may be another user's.
            let seen = [Evidence::of_log(&input_copy.summary().ledger.view)];
            if let Ok(holdings) = folder.vault(plan).map(|vault| vault.holdings()) {
                let (own, archived) = (&holdings.authorities, &seen[0].authorities);
                let is_trusted = own.trusted.first().is_some_and(|issuer| archived.trusted.contains(issuer));
                ensure!(is_trusted || !archived.is_newer_than(own), REVOKES_NODES);
                if holdings.check_seeds(&seen).is_err() {
                    trouble.warn(LACKS_SEED.into());
                }
            }
            if let Some(bound) = input_copy.loss_bound() {
                eprintln!(
                    "note: `at_risk` was set, so unless the bucket has gone back, the payments that the archive lacks are \
                     worth at most {bound}"
                );
            }
            Ok(Some(input_copy))
        }
        Err(error) if is_past_proof => {
            bail!(
                "{error:#}\nNothing was changed. It may have spends that no disk has, so run this again once it can be read. \
                 Only if it is lost for good, give those up with --without archive"
            )
        }
        Err(error) => {
            eprintln!("warning: the archive is left out: {error:#}");
            Ok(None)
        }
    }
}

/// A restore takes over the archive that it reads, and the one that the sequencers then write to. In a drill, either could be
/// the live bank's if it is not the one in the plan.
fn refuse_other_places(operator: &Operator, access: &ArchiveAccess, options: &RecoverOptions) -> Result<()> {
    let others = match &operator.plan.archive {
        Some(planned) if !operator.folder.is_planned(access, planned)? => vec!["vault/".into()],
        _ if options.accepted_loss.is_some() => operator.quietly(CheckBundles(Some(access.open()?.fingerprint())))?,
        _ => Vec::new(),
    };
    ensure!(
        others.is_empty(),
        "the archive of {} is not the one in bank.toml, so nothing was changed; run `tallow bundles`, and copy machines/",
        others.join(", ")
    );
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    /// No second run can complete an archive whose bank has stopped (plumb-1).
    #[test]
    fn a_recovery_that_an_incomplete_archive_holds_up_names_the_way_on() {
        let trouble = Trouble::default();
        trouble.note(&Error::Incomplete);
        let error = trouble.explain(anyhow!("no progress")).to_string();
        assert!(error.contains("--skip-damaged-objects") && !error.contains("trying again"), "{error}");
    }
}
