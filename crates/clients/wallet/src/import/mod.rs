//! Wallet folders that releases up to 0.4.0 wrote. Nothing else in the wallet knows of releases.
//!
//! A folder is read offline into plain rows, which a shop takes in one transaction. That only adds what the shop lacks, so it can
//! be repeated after a crash, or when an old backup is copied over the folder. Then [`retire`] shuts the old programs out.

mod deals;
mod files;

use crate::folder::{Line, Stamp, changed_at};
use crate::orders::{Ending, Import, ImportedKeyset, Key, Leaks, Order, Sale, Settings, Task};
use crate::{GAP, Id, Origin, versioned};
use anyhow::{Context, Result};
use deals::Converter;
use serde::de::DeserializeOwned;
use std::collections::{BTreeMap, BTreeSet};
use std::io::ErrorKind;
use std::path::Path;
use tallow_client::{Keyset, public_url};
use tallow_disk::Disk;

const STATE: &str = "state.json";
/// Where the last old state is kept. The other old files stay as they are.
const STATE_ASIDE: &str = "state-imported.json";
const VERSION_MAX: u32 = 4;
/// What `state.json` holds once it is imported. Old programs refuse its version.
const RETIRED: &str = r#"{"version":5,"content":"This wallet is now in wallet.redb."}"#;
/// No release put an invoice's outputs further than this past the last signed counter, but for 0.1.0.
const INVOICE_REACH: u64 = 200;

/// What an old folder holds.
pub struct Old {
    pub settings: Settings,
    pub line: Line,
    pub rows: Import,
    /// The gap for the scan that must follow.
    pub gap: u64,
    /// It was made from words.
    pub is_restored: bool,
    /// The tokens that no command has reported as cleared, though one may yet.
    pub unreported: BTreeSet<Key>,
    pub history: History,
}

/// Whether a folder is the one that was last used.
pub enum History {
    Original,
    Copy,
    /// It is, if this still fits.
    Stamped(Stamp),
}

/// Whether an old `init` or `restore` that was killed can have left this file.
pub fn is_leftover(name: &str) -> bool {
    ["line.json", "stamp.json", STATE, "settings.json"].iter().any(|own| name.starts_with(own))
}

/// The old files that are still in the folder, other than the note that it is retired. They may show its seed and its coins.
pub fn remains(disk: &dyn Disk) -> Result<Vec<String>> {
    let is_retired = bytes_of(disk, STATE)?.as_deref() == Some(RETIRED.as_bytes());
    let mut names = disk.list()?;
    // The other files were named by a kind and an id in hex, or by an id alone. A user's own files are not to be deleted.
    let has_id = |name: &str| {
        let id = name.split(".json").next().and_then(|stem| stem.rsplit('-').next());
        id.is_some_and(|id| id.len() >= 16 && id.bytes().all(|byte| byte.is_ascii_hexdigit()))
    };
    let is_old =
        |name: &str| is_leftover(name) || name.starts_with(STATE_ASIDE) || name.contains(".json") && has_id(name);
    names.retain(|name| is_old(name) && !(is_retired && name == STATE));
    names.sort();
    Ok(names)
}

/// Reads the folder's old wallet, if it has one that is not retired. A damaged file of one deal costs only that deal, and is
/// passed to `warn`.
pub fn read(disk: &dyn Disk, path: &Path, warn: impl Fn(anyhow::Error)) -> Result<Option<Old>> {
    let bytes = bytes_of(disk, STATE)?;
    if bytes.as_deref() == Some(RETIRED.as_bytes()) {
        return Ok(None);
    }
    let Some(files::Settings { mint, unit, receipt_key, seed }) = file(disk, "settings.json")? else { return Ok(None) };
    let (version, state): (_, files::State) =
        versioned::decode(STATE, &bytes.context("state.json is missing")?, VERSION_MAX)?;
    let line = file(disk, "line.json")?.context("line.json is missing")?;
    let history = match (state.stamp.clone(), file::<(i64, i64)>(disk, "stamp.json")?) {
        (Some(stamp), _) => History::Stamped(stamp),
        // Versions 2 and 3 kept the time at which line.json last changed status. Version 1 kept nothing.
        (None, Some(recorded)) if changed_at(&path.join("line.json").metadata()?) == recorded => History::Original,
        (None, None) if version == 1 => History::Original,
        (None, _) => History::Copy,
    };

    let names = disk.list()?;
    let keys: BTreeMap<_, Keyset> = all(disk, &names, "keyset", &warn);
    let mut invoices: BTreeMap<Id, files::Written> = all(disk, &names, "invoice", &warn);
    let (filed, payers) = (all(disk, &names, "deal", &warn), all::<Id, Id>(disk, &names, "paid", &warn));
    let mut converter = Converter::new(&state, &keys, &payers, !matches!(history, History::Original));
    converter.add_deals(&filed);
    // Version 2 also filed an invoice under the id that 0.1.0 would give it.
    invoices.retain(|id, written| *id == written.invoice.id());
    invoices.values().for_each(|written| add_sale(&mut converter, written));

    let scan_gap = state.deals.values().find_map(|deal| match &deal.task {
        files::Task::Scan(scan) => Some(scan.gap),
        _ => None,
    });
    let has_scanned = scan_gap.is_some() || filed.values().any(|deal| matches!(deal.task, files::Task::Scan(_)));
    let (leaks, gap) = match state.purse.leaks {
        files::Leaks::None => (Leaks::None, GAP),
        files::Leaks::Avoided => (Leaks::Avoided, GAP),
        files::Leaks::Possible => (Leaks::Possible, Origin::Unknown.gap()),
    };
    let keysets = keysets(&converter, version, &state, &keys);
    let Converter { coins, misplaced, orders, aliases, unreported, .. } = converter;
    Ok(Some(Old {
        settings: Settings { mint: public_url(&mint), unit, receipt_key, seed },
        line,
        rows: Import { keysets, coins, misplaced, orders: orders.into_iter().collect(), aliases, leaks },
        gap: scan_gap.unwrap_or(0).max(gap),
        is_restored: state.is_restored || version == 1 && has_scanned,
        unreported,
        history,
    }))
}

/// Makes the old programs refuse the folder. Call it once the rows are saved.
pub fn retire(disk: &dyn Disk) -> Result<()> {
    disk.replace(STATE_ASIDE, &disk.open(STATE)?.read_all()?)?;
    Ok(disk.replace(STATE, RETIRED.as_bytes())?)
}

fn add_sale(converter: &mut Converter, files::Written { invoice, outputs, time, .. }: &files::Written) {
    let id = invoice.id();
    let ending = converter.payment_of(invoice).map(|by_copy| Ending::Cleared { amount: invoice.amount, by_copy });
    // With a mark key its sale has a name, by which the bank refuses a second token.
    let needs_outputs = invoice.mark_key().is_none() && ending.is_none();
    let outputs = if needs_outputs { converter.outputs(outputs) } else { Vec::new() };
    let sale = Task::Sale(Sale { invoice: Some(invoice.clone()), outputs, ..Sale::default() });
    converter.orders.insert(Key::In(id), Order { ending, ..Order::new(None, *time, sale) });
    converter.aliases.extend(invoice.legacy_id().filter(|old| *old != id).map(|old| (Key::In(old), Key::In(id))));
}

/// A backup that was copied over the folder has left the files of keysets that its state does not know.
fn keysets(
    converter: &Converter,
    version: u32,
    state: &files::State,
    keys: &BTreeMap<tallow_cashu::KeysetId, Keyset>,
) -> Vec<ImportedKeyset> {
    let known = state.purse.keysets.values().map(|entry| {
        // Version 2 did not free the counters of refused swaps, and could leave more than a restore crosses.
        let is_wasteful = version == 2 && state.purse.leaks == files::Leaks::None;
        let next = if is_wasteful { entry.counter.min(entry.signed_end + INVOICE_REACH) } else { entry.counter };
        (&entry.info, next, entry.signed_end, entry.expired)
    });
    let later = keys.values().filter(|keys| !state.purse.keysets.contains_key(&keys.info.id));
    let imported = known.chain(later.map(|keys| (&keys.info, 0, 0, false))).map(|(info, next, signed_end, expired)| {
        let next = next.max(converter.counters_held.get(&info.id).copied().unwrap_or(0));
        ImportedKeyset { info: info.clone(), keys: keys.get(&info.id).cloned(), next, signed_end, expired }
    });
    imported.collect()
}

/// Every file `KIND-ID.json`, by its id.
fn all<I: std::str::FromStr + Ord, T: DeserializeOwned>(
    disk: &dyn Disk,
    names: &[String],
    kind: &str,
    warn: &impl Fn(anyhow::Error),
) -> BTreeMap<I, T> {
    let read = |name: &String| {
        let id = name.strip_prefix(kind)?.strip_prefix('-')?.strip_suffix(".json")?.parse().ok()?;
        Some((id, file(disk, name).map_err(warn).ok()??))
    };
    names.iter().filter_map(read).collect()
}

fn file<T: DeserializeOwned>(disk: &dyn Disk, name: &str) -> Result<Option<T>> {
    bytes_of(disk, name)?.map(|bytes| Ok(versioned::decode(name, &bytes, VERSION_MAX)?.1)).transpose()
}

fn bytes_of(disk: &dyn Disk, name: &str) -> Result<Option<Vec<u8>>> {
    match disk.open(name) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        file => Ok(Some(file.and_then(|file| file.read_all()).with_context(|| format!("cannot read {name}"))?)),
    }
}
