//! `tallow statement` and `tallow verify-statement`.

use super::Operator;
use crate::terminal::{Folder, print};
use anyhow::{Context, Result, anyhow, bail, ensure};
use std::path::PathBuf;
use tallow_admin::ReadStatements;
use tallow_cashu::treasury::Statement;
use tallow_cashu::{Point, amount};
use tallow_client::{latest_key, read_statements};
use tallow_curve::schnorr;
use tallow_protocol::{Day, day_of, format_day};

#[derive(Debug, clap::Args)]
pub struct Options {
    #[command(flatten)]
    bank: Folder,
    /// One day in UTC, such as 2027-01-05. Without it, every day is printed, and today so far
    #[arg(value_parser = parse_day, conflicts_with_all = ["from", "to"])]
    date: Option<Day>,
    /// The first day to print
    #[arg(long, value_name = "DATE", value_parser = parse_day)]
    from: Option<Day>,
    /// The last day to print
    #[arg(long, value_name = "DATE", value_parser = parse_day)]
    to: Option<Day>,
    /// Print JSON, with the bank's signatures
    #[arg(long, conflicts_with = "csv")]
    json: bool,
    /// Print CSV, with the bank's signatures
    #[arg(long)]
    csv: bool,
}

#[derive(Debug, clap::Args)]
pub struct VerifyOptions {
    /// What `tallow statement` printed with --json or --csv
    file: PathBuf,
    /// The bank's key, which /v1/info gives as `pubkey`. After a revocation, the last of its `successors` also rules out the thief
    #[arg(long, required = true)]
    key: Vec<Point>,
}

fn parse_day(text: &str) -> Result<Day> {
    let day = tallow_time::parse(text).ok().map(day_of).filter(|day| format_day(*day) == text);
    day.ok_or_else(|| anyhow!("{text:?} is not a date such as 2027-01-05"))
}

pub fn run(Options { bank, date, from, to, json, csv }: Options) -> Result<()> {
    let days = Operator::open(bank.open()?)?.run(ReadStatements::new(date.or(from), date.or(to)))?;
    if json {
        print(serde_json::to_string_pretty(&days)?)
    } else if csv {
        print(Statement::CSV_HEADER).and_then(|()| days.iter().map(Statement::to_csv).try_for_each(print))
    } else {
        print(days.iter().map(describe).collect::<Vec<_>>().join("\n\n"))
    }
}

fn figure(value: i128, unit: &str) -> String {
    format!("{}{}", if value < 0 { "-" } else { "" }, amount::figure(value.unsigned_abs(), unit))
}

fn describe(day: &Statement) -> String {
    let rows = [
        ("opening liabilities", day.opening),
        ("+ issues", day.issues),
        ("+ deposits", day.deposits),
        ("+ refunds", day.refunds),
        ("+ redemptions", day.redemptions),
        ("+ losses", day.losses),
        ("- cancellations", day.cancellations),
        ("- payouts", day.payouts),
        ("- fees", day.fees),
        ("- expiries", day.expiries),
        ("closing liabilities", day.closing),
        ("  of which not minted", day.deposits_owed),
        ("still to be paid out", day.payouts_owed),
    ];
    let mut text = format!("{}{}, in {}", day.date, if day.closed { "" } else { " so far" }, day.unit);
    text.extend(rows.map(|(name, value)| format!("\n  {name:22}{:>20}", figure(value, &day.unit))));
    if day.unknown_losses > 0 {
        text += "\n  A loss of unknown size had been accepted by then. These figures lack whatever it took, or count it twice.";
    }
    if day.unrecorded > 0 {
        let unrecorded = figure(day.unrecorded, &day.unit);
        text += &format!(
            "\n  A loss has taken the records of spends worth up to {unrecorded}. Days since then may count those again."
        );
    }
    text
}

/// It needs nothing but the file and the key.
pub fn verify(VerifyOptions { file, key }: VerifyOptions) -> Result<()> {
    let checked = std::fs::read(&file).map_err(Into::into).and_then(|bytes| check(&read(&bytes)?, &key));
    print(checked.with_context(|| file.display().to_string())?)
}

fn read(bytes: &[u8]) -> Result<Vec<Statement>> {
    read_statements(bytes).map_err(anyhow::Error::msg)
}

/// Says what the days show, if each is signed, adds up and follows on from the one before.
fn check(days: &[Statement], keys: &[Point]) -> Result<String> {
    let (Some(first), Some(last)) = (days.first(), days.last()) else { bail!("it holds no statement") };
    for day @ Statement { date, bank, signature, .. } in days {
        parse_day(date)?;
        let successors = day.read_successors().unwrap_or_default();
        ensure!(
            keys.iter().any(|key| latest_key(key, &successors) == Some(*bank)),
            "{date} names the key {bank}, which is not the one given and does not succeed it"
        );
        ensure!(schnorr::verify(&bank.0, &day.digest().0, &signature.0), "{date} is not what the bank signed");
        ensure!(day.adds_up(), "{date} does not add up");
    }
    for [before, day] in days.array_windows() {
        let (earlier, date) = (&before.date, &day.date);
        ensure!(parse_day(earlier)? + 1 == parse_day(date)?, "{date} is not the day after {earlier}");
        ensure!(before.closed, "{earlier} was not over when it was signed, yet {date} follows it");
        ensure!(before.closing == day.opening, "{date} does not open as {earlier} closed");
    }
    Ok(format!(
        "The bank signed every day from {} to {}{}, and they add up: its liabilities went from {} to {} {}.",
        first.date,
        last.date,
        if last.closed { "" } else { ", which was not over" },
        figure(first.opening, &first.unit),
        figure(last.closing, &last.unit),
        last.unit
    ))
}

#[cfg(test)]
mod tests {
    use super::*;
    use tallow_cashu::Hex;
    use tallow_protocol::{Ledger, fixture};

    fn signed(day: Day, opening: i128, issues: i128, closing: i128) -> Statement {
        let (ledger, key) = (Ledger::new(fixture::view(1)), schnorr::SecretKey::new(&[7; 32]).unwrap());
        let (blank, bank) = (ledger.statements(ledger.statement_days()).remove(0), Hex(key.public()));
        let day = Statement { bank, date: format_day(day), closed: true, opening, issues, closing, ..blank };
        Statement { signature: Hex(key.sign(&day.digest().0)), ..day }
    }

    #[test]
    fn a_signature_does_not_excuse_a_wrong_sum_or_a_missing_day() {
        let first = signed(1, 0, 5, 5);
        for (second, complaint) in [
            (signed(2, 5, 1, 7), "does not add up"),
            (signed(3, 5, 1, 6), "not the day after"),
            (signed(2, 4, 1, 5), "does not open"),
        ] {
            assert!(check(&[first.clone(), second], &[first.bank]).unwrap_err().to_string().contains(complaint));
        }
        assert!(check(&[first], &[Hex([2; 33])]).is_err() && check(&[], &[]).is_err());
    }

    #[test]
    fn a_key_verifies_what_its_successor_signed_only_if_it_named_that() {
        let [first, stranger, present] = [5, 6, 7].map(|byte| schnorr::SecretKey::new(&[byte; 32]).unwrap());
        let mut day = signed(1, 0, 5, 5);
        let signature = Hex(first.sign(&tallow_cashu::Successor::digest(&day.bank).0));
        day.successors = Statement::write_successors(&[tallow_cashu::Successor { key: day.bank, signature }]);
        day.signature = Hex(present.sign(&day.digest().0));
        let days = read(format!("{}\n{}", Statement::CSV_HEADER, day.to_csv()).as_bytes()).unwrap();
        assert_eq!(
            [first, stranger, present].map(|key| check(&days, &[Hex(key.public())]).is_ok()),
            [true, false, true]
        );
    }

    /// assay-3
    #[test]
    fn a_statement_of_release_0_5_0_verifies() {
        let (day, key) = (signed(1, 0, 5, 5), schnorr::SecretKey::new(&[7; 32]).unwrap());
        let line = day.to_csv().replace(&format!(",0,0,{}", day.signature), "");
        let digest = <sha2::Sha256 as sha2::Digest>::digest(format!("Tallow_Statement_v1{line}"));
        let header = Statement::CSV_HEADER.replace("successors,redemptions,unrecorded,", "");
        let days = read(format!("{header}\n{line}{}", Hex(key.sign(&digest.into()))).as_bytes()).unwrap();
        check(&days, &[day.bank]).unwrap();
    }

    #[test]
    fn no_changed_byte_of_either_format_passes_with_another_meaning() {
        let days = [signed(1, 0, 1 << 70, 1 << 70), signed(2, 1 << 70, -1, (1 << 70) - 1)];
        let csv = format!("\u{feff}{}\r\n{}\r\n{}\r\n", Statement::CSV_HEADER, days[0].to_csv(), days[1].to_csv());
        for text in [csv, serde_json::to_string_pretty(&days).unwrap()] {
            assert_eq!(read(text.as_bytes()).unwrap(), days);
            for (index, bit) in (0..text.len()).flat_map(|index| [1, 16, 128].map(|bit| (index, bit))) {
                let mut bytes = text.clone().into_bytes();
                bytes[index] ^= bit;
                let Ok(read) = read(&bytes) else { continue };
                assert_eq!(check(&read, &[days[0].bank]).is_ok(), read == days);
            }
        }
    }
}
