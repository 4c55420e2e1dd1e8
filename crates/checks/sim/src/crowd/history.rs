//! What the clients sent and what they were told.

use std::time::Duration;
use tallow_cashu::treasury::{
    Cancellation, Deposit, DepositPage, MeltQuote, MintQuote, PasswordSource, PayoutPage, QuoteState, Rejection,
    SignedMark,
};
use tallow_cashu::{BlindSignature, BlindedMessage, Digest, Hex, KeysetId, Point, Proof, RestoreResponse};
use tallow_cashu::{Sale, SaleState, Signature, SpendId, Spent, StatusRequest, lock, side_digest};
use tallow_wallet::Refused;

/// A serial or an output: a point within a keyset.
pub(super) type Name = (KeysetId, Point);

/// Something that can be put into a swap.
#[derive(Clone)]
pub(super) struct Input {
    pub proof: Proof,
    pub y: Point,
}

/// Something asked for in a swap.
#[derive(Clone)]
pub(super) struct Output {
    pub message: BlindedMessage,
    pub secret: String,
    pub r: [u8; 32],
}

/// One exchange of inputs for outputs, however often it is sent.
pub(super) struct Spend {
    pub id: SpendId,
    pub form: Form,
    pub inputs: Vec<Input>,
    pub outputs: Vec<Output>,
    pub sale: Option<Sale>,
    pub standing: Standing,
    /// The treasury's on a redemption, or that on the mint of a locked quote, which covers the order of the outputs.
    pub signature: Option<Signature>,
    /// Whether it has had a final answer.
    pub settled: bool,
    /// Whether its outputs have been turned into coins.
    pub collected: bool,
}

/// What kind of spend it is. Swaps, redemptions and melts have coins for inputs. Mints have outputs too.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) enum Form {
    Swap,
    Redemption,
    /// `digest` is what the treasury signed.
    Deposit {
        quote: MintQuote,
        order: Deposit,
        digest: Digest,
    },
    Mint(MintQuote),
    Cancel(MintQuote, Cancellation),
    Melt(MeltQuote),
    /// `listing` is what the deposit feed must show of the refund.
    Reject {
        refund: MintQuote,
        order: Rejection,
        listing: Box<Deposit>,
    },
}

/// Something that can happen only once to the deposit request or melt quote with this digest.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Booking {
    Paid(Digest),
    /// Minted or cancelled.
    Minted(Digest),
    Melted(Digest),
}

/// What the bank may do with a spend, apart from what its rivals and its epochs allow.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Standing {
    Honest,
    /// Honest for as long as this treasury key is in use.
    Note(Point),
    /// Honest once this second is past.
    Refund(u64),
    /// It must never commit, for this reason.
    Fraud(&'static str),
}

#[derive(Clone, Debug)]
pub(super) enum Question {
    /// A spend, by index. A spoiled copy has the same spend id, but a bad signature or witness, or an input of another kind.
    Spend {
        spend: usize,
        spoiled: bool,
        outputs: Vec<BlindedMessage>,
    },
    Status(StatusRequest),
    Restore(Vec<BlindedMessage>),
    Sales(Vec<Sale>),
    /// The state of the quote that this spend is about.
    Quote(usize),
    /// The core system's calls, with the treasury key that signed them.
    Deposits {
        after: u64,
        key: Point,
    },
    Payouts {
        after: u64,
        key: Point,
    },
    /// The doubtful payouts never fill a page here.
    Doubtful {
        after: u64,
        key: Point,
    },
    Acknowledge {
        through: u64,
        key: Point,
    },
    /// One of the treasury's keepers shows the mark that it has.
    Mark {
        keeper: usize,
        seen: Option<SignedMark>,
        key: Point,
    },
}

#[derive(Debug)]
pub(super) enum Answer {
    Cleared(Vec<BlindSignature>),
    /// Also the answer to a mint that comes before its deposit.
    Quote(QuoteState),
    Deposits(DepositPage),
    Payouts(PayoutPage),
    Doubtful(PayoutPage),
    Mark(SignedMark),
    States(Vec<Option<Spent>>),
    Restored(RestoreResponse),
    Sales(Vec<SaleState>),
    Refused(Refused),
    TooOld,
    /// A redemption has come early. Nobody insists on it, since its coins may outlast the run.
    NotExpired,
}

/// A question that got an answer. Timeouts and other doubts say nothing, so they are not kept.
#[derive(Debug)]
pub(super) struct Exchange {
    pub call: u64,
    pub sent_at: Duration,
    pub answered_at: Duration,
    pub question: Question,
    pub answer: Answer,
}

impl Input {
    pub fn name(&self) -> Name {
        (self.proof.id, self.y)
    }
}

impl Output {
    pub fn new(id: KeysetId, amount: u64, secret: String, r: [u8; 32]) -> Self {
        let b = Hex(tallow_curve::wallet::blind(secret.as_bytes(), &r).expect("uniform bytes are a scalar"));
        Self { message: BlindedMessage { id, amount, b }, secret, r }
    }

    pub fn name(&self) -> Name {
        (self.message.id, self.message.b)
    }
}

impl Form {
    pub fn report(&self) -> Option<&Deposit> {
        match self {
            Self::Deposit { order, .. } => Some(order),
            Self::Reject { listing, .. } => Some(listing),
            _ => None,
        }
    }

    /// The quote that it pays.
    pub fn paid_quote(&self) -> Option<MintQuote> {
        if let Self::Deposit { quote, .. } | Self::Reject { refund: quote, .. } = self { Some(*quote) } else { None }
    }

    pub fn booking(&self) -> Option<Booking> {
        match self {
            Self::Swap | Self::Redemption => None,
            Self::Deposit { quote, .. } | Self::Reject { refund: quote, .. } => {
                Some(Booking::Paid(quote.request().digest()))
            }
            Self::Mint(quote) | Self::Cancel(quote, _) => Some(Booking::Minted(quote.request().digest())),
            Self::Melt(quote) => Some(Booking::Melted(quote.digest())),
        }
    }
}

impl Spend {
    pub fn new(form: Form, inputs: Vec<Input>, outputs: Vec<Output>, mut standing: Standing) -> Self {
        let coins = side_digest(inputs.iter().map(|input| (input.proof.id, input.proof.amount, input.y)));
        let blinded = side_digest(outputs.iter().map(|Output { message, .. }| (message.id, message.amount, message.b)));
        let id = match &form {
            Form::Swap => SpendId::new(&coins, &blinded),
            Form::Redemption => tallow_cashu::treasury::Redemption::spend_id(&coins, &blinded),
            Form::Deposit { quote, digest, .. } => SpendId::new(&quote.request().digest(), digest),
            Form::Mint(quote) => SpendId::new(&quote.request().digest(), &blinded),
            Form::Reject { order, .. } => Rejection::spend_id(&order.quote),
            Form::Cancel(_, order) => Cancellation::spend_id(&order.request),
            Form::Melt(quote) if outputs.is_empty() => SpendId::new(&coins, &quote.digest()),
            Form::Melt(quote) => {
                let blanks = Vec::from_iter(outputs.iter().map(|output| output.message));
                SpendId::new(&coins, &quote.digest_with_change(&blanks))
            }
        };
        if repeats(inputs.iter().map(Input::name)) || repeats(outputs.iter().map(|output| output.message.b)) {
            standing = Standing::Fraud("it repeats an input or an output");
        }
        if inputs.iter().any(|Input { proof, .. }| lock::check_binding(&proof.secret, &proof.id, proof.amount).is_err())
        {
            standing = Standing::Fraud("a lock names another coin");
        }
        if matches!(&form, Form::Melt(quote) if PasswordSource::of(&quote.nonce) == PasswordSource::Unnamed) {
            standing = Standing::Fraud("its refund has no password");
        }
        Self { id, form, inputs, outputs, sale: None, standing, signature: None, settled: false, collected: false }
    }

    pub fn messages(&self) -> Vec<BlindedMessage> {
        self.outputs.iter().map(|output| output.message).collect()
    }
}

fn repeats<T: Ord>(items: impl ExactSizeIterator<Item = T>) -> bool {
    items.len() > items.collect::<std::collections::BTreeSet<_>>().len()
}
