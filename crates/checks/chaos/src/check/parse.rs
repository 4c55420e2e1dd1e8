//! Turns a call into a fact, and checks all that can be checked of one call alone.

use super::deposits::Deposits;
use super::fact::{
    Entry, Fact, Keyset, Payouts, Quote, QuoteState, Receipt, Reply, Restore, Showing, Signed, State, Status, Terms,
    Ticket, When,
};
use super::lock;
use crate::crypto::{Digest, Item, KeysetId, Point, Proof, Schnorr, hash_to_curve, is_signed, sha256};
use crate::record::{Call, Event, Header};
use anyhow::{Context, Result, bail, ensure};
use serde::Deserialize;
use serde_json::value::RawValue;

/// The fields of every request.
#[derive(Default, Deserialize)]
#[serde(default)]
struct Request {
    inputs: Vec<Input>,
    outputs: Vec<Output>,
    quote: String,
    request: String,
    payment: Option<String>,
    #[serde(rename = "Ys")]
    ys: Vec<Point>,
    keyset: Option<KeysetId>,
    receipts: bool,
    amount: Option<u64>,
    after: u64,
    expiry: u64,
}

#[derive(Deserialize)]
struct Input {
    id: KeysetId,
    amount: u64,
    secret: String,
    #[serde(rename = "C")]
    signature: Option<Point>,
    note: Option<Schnorr>,
    witness: Option<String>,
}

#[derive(Deserialize)]
struct Output {
    id: KeysetId,
    amount: u64,
    #[serde(rename = "B_")]
    point: Point,
}

/// An error means that the record is broken, not the bank.
pub fn entry(header: &Header, line: usize, event: Event) -> Result<Entry> {
    let call = match event {
        Event::Call(call) => call,
        Event::Phase(phase) => return Ok(Entry::Phase(phase)),
        Event::Settling(at) => return Ok(Entry::Settling(at)),
        Event::Closing(at) => return Ok(Entry::Closing(at)),
        Event::Doubt(at) => return Ok(Entry::Doubt(at)),
        Event::Loss(loss) => return Ok(Entry::Loss(loss)),
    };
    let when = When { sent: call.sent, done: call.done, line, gateway: call.gateway };
    let request = if call.request.is_empty() { Request::default() } else { serde_json::from_str(&call.request)? };
    let parsed = reply(header, &call).and_then(|reply| {
        let body = (reply == Reply::Done).then_some(call.response.as_str());
        Ok(Entry::Call { when, hasty: call.hasty, reply, fact: fact(header, &call.path, request, body)? })
    });
    Ok(parsed.unwrap_or_else(|error| Entry::Malformed(when, format!("{}: {error:#}", call.path))))
}

fn reply(header: &Header, call: &Call) -> Result<Reply> {
    #[derive(Deserialize)]
    struct Problem {
        code: Option<u32>,
        reason: Option<String>,
        detail: String,
    }
    let Some(status) = call.status else { return Ok(Reply::Failed) };
    if status == 200 {
        return Ok(Reply::Done);
    }
    let Problem { code, reason, detail } =
        serde_json::from_str(&call.response).with_context(|| format!("status {status}"))?;
    Ok(match (status, code, reason.as_deref()) {
        (400, Some(code), None) => Reply::Refused(code),
        (503, None, Some("locktime" | "unpaid")) => Reply::NotYet,
        (503, None, Some("archived")) => Reply::TooOld,
        (503, None, Some(_)) => Reply::Failed,
        (503, None, None) if !header.has_deposit_feed => match detail {
            _ if detail.starts_with("not yet") => Reply::NotYet,
            _ if detail.starts_with("too old to tell") => Reply::TooOld,
            _ => Reply::Failed,
        },
        _ => bail!("status {status} with code {code:?} and reason {reason:?}"),
    })
}

fn fact(header: &Header, path: &str, request: Request, body: Option<&str>) -> Result<Fact> {
    Ok(match path.split('/').skip(2).collect::<Vec<_>>()[..] {
        ["keysets"] => Fact::Keysets(body.map(listing).transpose()?.unwrap_or_default()),
        ["keys", _] => Fact::Keysets(body.map(keysets).transpose()?.unwrap_or_default()),
        ["swap"] => spend(header, None, request, body)?,
        ["treasury", "deposit"] => spend(header, Some(Ticket::Deposit(request.request.clone())), request, body)?,
        ["treasury", "cancel"] => spend(header, Some(Ticket::Cancel(request.request.clone())), request, body)?,
        ["mint", "treasury"] => spend(header, Some(Ticket::Mint(request.quote.clone())), request, body)?,
        ["melt", "treasury"] => {
            let quote = body.map(|body| quote("melt", &request, body)).transpose()?;
            ensure!(quote.is_none_or(|quote| quote.state == QuoteState::Paid), "a melt succeeded but is not PAID");
            spend(header, Some(Ticket::Melt(request.quote.clone())), request, body)?
        }
        ["checkstate" | "ws"] => {
            let states = body.map(|body| states(header, &request.ys, body)).transpose()?.unwrap_or_default();
            Fact::Status(Status { keyset: request.keyset, wants_receipts: request.receipts, states })
        }
        ["restore"] => {
            let asked = items(&request.outputs);
            let found = body.map(|body| restored(&asked, body)).transpose()?.unwrap_or_default();
            Fact::Restore(Restore { asked, found })
        }
        [kind, "quote", ..] => Fact::Quote(body.map(|body| quote(kind, &request, body)).transpose()?),
        ["treasury", "deposits"] => Fact::Deposits(body.map(|body| deposits(header, &request, body)).transpose()?),
        ["treasury", "payouts"] => Fact::Payouts(body.map(|body| payouts(header, &request, body)).transpose()?),
        ["treasury", "doubtful"] => Fact::Doubtful(body.map(serde_json::from_str).transpose()?),
        ["treasury", "acknowledge"] => Fact::Acknowledge,
        _ => bail!("the checker does not know this path"),
    })
}

fn keysets(body: &str) -> Result<Vec<Keyset>> {
    #[derive(Deserialize)]
    struct Page {
        keysets: Vec<Keyset>,
    }
    Ok(serde_json::from_str::<Page>(body)?.keysets)
}

fn listing(body: &str) -> Result<Vec<Keyset>> {
    let keysets = keysets(body)?;
    let active = keysets.iter().filter(|keyset| keyset.active).count();
    ensure!(active == 1, "{active} keysets are active");
    Ok(keysets)
}

fn items(outputs: &[Output]) -> Vec<Item> {
    outputs.iter().map(|output| Item { keyset: output.id, amount: output.amount, point: output.point }).collect()
}

#[derive(Deserialize)]
struct Signatures<'a> {
    #[serde(default)]
    outputs: Vec<Output>,
    #[serde(default, borrow, alias = "change")]
    signatures: Vec<&'a RawValue>,
}

fn pair(outputs: &[Item], signatures: &[&RawValue]) -> Result<Vec<Signed>> {
    #[derive(Deserialize)]
    struct Signature {
        id: KeysetId,
        amount: u64,
        #[serde(rename = "C_")]
        signature: Point,
        dleq: Proof,
    }
    ensure!(outputs.len() == signatures.len(), "{} signatures for {} outputs", signatures.len(), outputs.len());
    let join = |(&output, raw): (&Item, &&RawValue)| {
        let Signature { id, amount, signature, dleq } = serde_json::from_str(raw.get())?;
        ensure!((id, amount) == (output.keyset, output.amount), "a signature has another keyset or amount");
        Ok(Signed { output, signature, proof: dleq, bytes: sha256(&[raw.get().as_bytes()]) })
    };
    outputs.iter().zip(signatures).map(join).collect()
}

fn spend(header: &Header, ticket: Option<Ticket>, request: Request, body: Option<&str>) -> Result<Fact> {
    let show = |Input { id, amount, secret, signature, note, witness }| {
        let item = Item { keyset: id, amount, point: Point::of(hash_to_curve(&secret)) };
        let is_good_note = note.is_some_and(|note| is_signed(header.treasury, item.note_message(), note));
        (
            item,
            Showing {
                signature,
                is_note: note.is_some(),
                is_good_note,
                opens_at: lock::opens_at(&secret, witness.as_deref()),
                witness,
            },
        )
    };
    let mut inputs: Vec<_> = request.inputs.into_iter().map(show).collect();
    inputs.sort_by_key(|(item, _)| *item);
    let (inputs, showings) = inputs.into_iter().unzip();
    let mut outputs = items(&request.outputs);
    let signed = match body {
        Some(body) => pair(&outputs, &serde_json::from_str::<Signatures>(body)?.signatures)?,
        None => Vec::new(),
    };
    outputs.sort();
    Ok(Fact::Spend(Terms { ticket, payment: request.payment, inputs, outputs }, showings, signed))
}

fn restored(asked: &[Item], body: &str) -> Result<Vec<Signed>> {
    let page: Signatures = serde_json::from_str(body)?;
    let (found, mut asked) = (items(&page.outputs), asked.iter());
    let is_next = |found: &Item| asked.any(|item| (item.keyset, item.point) == (found.keyset, found.point));
    ensure!(found.iter().all(is_next), "its outputs are not among those asked for, in order");
    pair(&found, &page.signatures)
}

fn states(header: &Header, ys: &[Point], body: &str) -> Result<Vec<State>> {
    #[derive(Deserialize)]
    struct Page {
        states: Vec<Row>,
    }
    #[derive(Deserialize)]
    struct Row {
        #[serde(rename = "Y")]
        y: Point,
        state: String,
        keyset: Option<KeysetId>,
        witness: Option<String>,
        spent_by: Option<Digest>,
        receipt: Option<Paper>,
    }
    #[derive(Deserialize)]
    struct Paper {
        id: KeysetId,
        amount: u64,
        #[serde(rename = "Y")]
        y: Point,
        spent_by: Digest,
        witness: Option<String>,
        signature: Schnorr,
    }
    let rows = serde_json::from_str::<Page>(body)?.states;
    ensure!(rows.iter().map(|row| &row.y).eq(ys), "its Ys are not those asked for");
    let state = |Row { y, state, keyset, witness, spent_by, receipt }| {
        let is_spent = state == "SPENT";
        ensure!(is_spent || (state == "UNSPENT" && spent_by.is_none() && receipt.is_none()), "{y} is {state}");
        let receipt = receipt.map(|paper| {
            let coin = Item { keyset: paper.id, amount: paper.amount, point: paper.y };
            let message = coin.receipt_message(paper.spent_by, paper.witness.as_deref());
            let agrees = (paper.y, Some(paper.spent_by), &paper.witness) == (y, spent_by, &witness);
            Box::new(Receipt { coin, is_genuine: agrees && is_signed(header.bank, message, paper.signature) })
        });
        Ok(State { y, is_spent, keyset, spent_by, witness, receipt })
    };
    rows.into_iter().map(state).collect()
}

fn deposits(header: &Header, asked: &Request, body: &str) -> Result<Deposits> {
    let mut page: Deposits = serde_json::from_str(body)?;
    (page.after, page.expiry) = (asked.after, asked.expiry);
    ensure!(is_signed(header.bank, page.message(), page.signature), "the bank has not signed it");
    Ok(page)
}

fn payouts(header: &Header, asked: &Request, body: &str) -> Result<Payouts> {
    let page = Payouts { after: asked.after, expiry: asked.expiry, ..serde_json::from_str(body)? };
    ensure!(is_signed(header.bank, page.message(), page.fresh_signature), "the bank has not signed it");
    Ok(page)
}

fn quote(kind: &str, asked: &Request, body: &str) -> Result<Quote> {
    #[derive(Deserialize)]
    struct Page {
        quote: String,
        request: String,
        amount: u64,
        state: QuoteState,
        #[serde(default)]
        cancelled: bool,
    }
    let Page { quote, request, amount, state, cancelled } = serde_json::from_str(body)?;
    ensure!(asked.amount.is_none_or(|asked| asked == amount), "the quote is for another amount");
    ensure!(asked.request.is_empty() || asked.request == request, "the quote is for another destination");
    let ticket = if kind == "mint" { Ticket::Mint(quote) } else { Ticket::Melt(quote) };
    Ok(Quote { ticket, request, amount, state, is_cancelled: cancelled })
}
