//! `tallow wallet history`.

use super::describe;
use super::output::{json_text, say};
use crate::Id;
use crate::orders::{Event, EventKind, MAIN, OrderId, Wallet};
use anyhow::Result;
use serde::Serialize;
use tallow_cashu::amount::{figure, show};
use tallow_client::{quoted, steers_terminal};

/// So many events are in memory at a time.
const PAGE: usize = 10_000;
/// The first line of a history in CSV.
pub const CSV_HEADING: &str = "time,kind,amount,fee,unit,by_copy,id,order,memo";

#[derive(Clone, Copy, PartialEq)]
pub enum Layout {
    Lines,
    Csv,
    Json,
}

#[derive(Serialize)]
struct Row<'a> {
    /// Seconds since 1970, by the bank's clock.
    time: Option<u64>,
    kind: &'static str,
    amount: u128,
    /// `None` if only a lost copy of the wallet knew.
    fee: Option<u128>,
    unit: &'a str,
    /// Another copy of the wallet did it, and this one has only learnt of it.
    by_copy: bool,
    id: Id,
    order: Option<&'a str>,
    memo: Option<&'a str>,
}

pub fn print(wallet: &mut Wallet, layout: Layout) -> Result<()> {
    let unit = wallet.with_shop(MAIN, |shop| Ok(shop.settings().unit.clone()))?;
    match layout {
        Layout::Lines => {}
        Layout::Csv => say(CSV_HEADING)?,
        Layout::Json => say("[")?,
    }
    let mut after = None;
    loop {
        let events = wallet.with_shop(MAIN, |shop| shop.events(after, PAGE))?;
        let Some(last) = events.last() else { break };
        let rows = events.iter().map(|event| Row::new(event, &unit));
        let lines: Vec<_> = match layout {
            Layout::Lines => rows.map(|row| row.line()).collect(),
            Layout::Csv => rows.map(|row| row.csv()).collect(),
            Layout::Json => {
                let commas = std::iter::once(if after.is_none() { " " } else { "," }).chain(std::iter::repeat(","));
                rows.zip(commas)
                    .map(|(row, comma)| Ok(format!("{comma}{}", json_text(&row)?)))
                    .collect::<Result<_>>()?
            }
        };
        say(lines.join("\n"))?;
        after = Some(last.cursor);
    }
    if layout == Layout::Json { say("]") } else { Ok(()) }
}

/// An event as a line of CSV.
pub fn csv_line(event: &Event, unit: &str) -> String {
    Row::new(event, unit).csv()
}

impl<'a> Row<'a> {
    fn new(event: &'a Event, unit: &'a str) -> Self {
        let kind = match event.kind {
            EventKind::Paid => "paid",
            EventKind::Expired => "expired",
            EventKind::Received => "received",
            EventKind::Sent => "sent",
            EventKind::Collected => "collected",
            EventKind::TakenBack => "taken_back",
            EventKind::Lapsed => "lapsed",
            EventKind::Deposited => "deposited",
            EventKind::Withdrawn => "withdrawn",
            EventKind::Returned => "returned",
            EventKind::Failed => "failed",
            EventKind::Refreshed => "refreshed",
            EventKind::Restored => "restored",
        };
        let (order, memo) = (event.name.as_ref().map(OrderId::as_str), event.memo.as_deref());
        let Event { time, amount, fee, by_copy, key, .. } = *event;
        Self { time: (time > 0).then_some(time), kind, amount, fee, unit, by_copy, id: key.id(), order, memo }
    }

    fn line(&self) -> String {
        let (date, amount) = (self.time.and_then(describe::date).unwrap_or_default(), show(self.amount, self.unit));
        let fee = match self.fee {
            Some(fee) => (fee > 0).then(|| format!("  fee {}", figure(fee, self.unit))),
            None => Some("  fee unknown".into()),
        };
        let order = self.order.map(|order| format!("  order {}", quoted(order)));
        let memo = self.memo.map(|memo| format!("  {}", quoted(memo)));
        let rest: String =
            [fee, self.by_copy.then(|| "  by a copy".into()), order, memo].into_iter().flatten().collect();
        format!("{date:20}  {}  {:10}  {amount:>16}{rest}", self.id, self.kind)
    }

    fn csv(&self) -> String {
        let [amount, fee] =
            [Some(self.amount), self.fee].map(|it| it.map(|it| figure(it, self.unit)).unwrap_or_default());
        let [unit, order, memo] = [Some(self.unit), self.order, self.memo].map(|it| text_cell(it.unwrap_or_default()));
        let date = self.time.and_then(describe::date).unwrap_or_default();
        format!("{date},{},{amount},{fee},{unit},{},{},{order},{memo}", self.kind, self.by_copy, self.id)
    }
}

/// A quoted cell (RFC 4180). Quotes do not stop a spreadsheet from running a formula, and an apostrophe does. An apostrophe
/// in such a place gets a second, so a program can undo this.
fn text_cell(text: &str) -> String {
    let mut cell = String::from('"');
    if text.starts_with(|first: char| first.is_whitespace() || first.is_control()) {
        cell.push('\'');
    }
    // Some spreadsheets also split at semicolons or tabs, and then the quotes begin no cell.
    let mut may_begin_cell = cell.len() == 1;
    for (at, letter) in text.char_indices() {
        match letter {
            '=' | '+' | '-' | '@' | '\'' | '＝' | '＋' | '－' | '＠' if may_begin_cell => {
                cell.extend(['\'', letter])
            }
            '"' => cell.push_str("\"\""),
            '\t' | '\n' => cell.push(letter),
            _ if steers_terminal(letter) && !text[at..].starts_with("\r\n") => cell.extend(letter.escape_default()),
            _ => cell.push(letter),
        }
        may_begin_cell = ";\t\n".contains(letter) || may_begin_cell && (letter.is_whitespace() || letter == '"');
    }
    cell + "\""
}

#[cfg(test)]
mod tests {
    use super::*;

    /// spec-7
    #[test]
    fn no_formula_follows_another_separator() {
        for (text, cell) in [
            ("\t=1", "'\t'=1"),
            ("\r=1", "'\\r=1"),
            ("tea;=6*7;", "tea;'=6*7;"),
            ("a\t+1\n @b", "a\t'+1\n '@b"),
            ("a;\"=1;'", "a;\"\"'=1;''"),
        ] {
            assert_eq!(text_cell(text), format!("\"{cell}\""));
        }
    }

    /// pocket-28
    #[test]
    fn a_cell_cannot_steer_a_terminal() {
        assert_eq!(json_text(&"é\u{9b}\u{e0041}").unwrap(), r#""é\u009b\udb40\udc41""#);
        assert_eq!(text_cell("a\u{1b}[2J\u{9b}\u{202e}\r"), r#""a\u{1b}[2J\u{9b}\u{202e}\r""#);
    }

    #[test]
    fn no_cell_begins_as_a_formula() {
        for text in ["=1+1", "+1", "-1", "@A1", " =1", "'x"] {
            assert_eq!(text_cell(text), format!("\"'{text}\""));
        }
        assert_eq!(text_cell("2 teas; \"दूध\", =1"), "\"2 teas; \"\"दूध\"\", =1\"");
    }
}
