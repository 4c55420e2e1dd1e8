//! Files of evidence, and `tallow wallet verify`.

use super::output;
use super::output::note;
use super::report::Format;
use crate::{Evidence, describe, versioned};
use anyhow::Result;
use serde::Serialize;
use std::path::Path;
use tallow_cashu::{Point, Receipt};
use tallow_client::read_text;

pub fn save(path: &Path, evidence: &Evidence) -> Result<()> {
    output::save(path, &evidence.file_text())
}

pub fn verify(path: &Path, bank_key: &Point, format: Format) -> Result<()> {
    #[derive(Serialize)]
    struct Verdict<'a> {
        finding: crate::Finding,
        invoice: Option<&'a crate::Invoice>,
        receipts: Vec<&'a Receipt>,
    }
    let (_, evidence): (_, Evidence) =
        versioned::decode(&path.display().to_string(), read_text(path)?.as_bytes(), Evidence::FILE_VERSION)?;
    let (finding, invoice) = (evidence.verify(bank_key)?, evidence.invoice.as_deref());
    let receipts: Vec<_> = evidence.coins.iter().map(|coin| &coin.receipt).collect();
    // A keyset's id commits to its unit, and the receipts name their keyset.
    let is_proven = |keyset: &&crate::Keyset| keyset.matches_id() && receipts.iter().any(|it| it.id == keyset.info.id);
    let unit = evidence.keysets.iter().find(is_proven).map_or("", |keyset| &keyset.info.unit);
    let mut lines: Vec<_> = invoice.iter().map(|invoice| describe::invoice(invoice, unit)).collect();
    let figure = |amount| tallow_cashu::amount::figure(amount, unit);
    lines.extend(receipts.iter().map(|it| format!("spent: coin {} of {}", it.y, figure(it.amount))));
    if invoice.is_some_and(|invoice| invoice.lock.is_none()) {
        lines.push("the invoice is not signed, so anybody could have written it".into());
    }
    if unit.is_empty() {
        note!("The amounts count the bank's smallest unit, such as cents.");
    }
    lines.push(describe::finding(finding, unit));
    format.print(lines.join("\n"), &Verdict { finding, invoice, receipts })
}
