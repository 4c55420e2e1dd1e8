//! Invoices and payment requests, as a payer is given them.

use crate::forwarded::find_requests;
use crate::{Invoice, InvoiceError, find_invoice};
use tallow_cashu::request::{PaymentRequest, RequestError};

/// A memo is shown, and kept for ever.
const MEMO_BYTES_MAX: usize = 4096;

/// A memo is too long.
#[derive(Debug, thiserror::Error)]
#[error("a memo has {MEMO_BYTES_MAX} bytes at most")]
pub struct LongMemo;

/// Checks the memo of an invoice that is about to be written or paid.
pub fn check_memo(memo: Option<&str>) -> Result<(), LongMemo> {
    memo.is_none_or(|memo| memo.len() <= MEMO_BYTES_MAX).then_some(()).ok_or(LongMemo)
}

/// Something that a wallet can pay.
pub enum Bill {
    /// One of this wallet's kind.
    Invoice(Invoice),
    /// Any wallet's (NUT-18).
    Request(PaymentRequest),
}

/// Why some text holds no [`Bill`].
#[derive(Debug, thiserror::Error)]
pub enum BillError {
    /// It has a damaged invoice, or nothing.
    #[error(transparent)]
    Invoice(#[from] InvoiceError),
    /// It has a damaged request.
    #[error(transparent)]
    Request(#[from] RequestError),
    /// It has so many requests.
    #[error("this holds {0} payment requests; give one at a time")]
    Several(usize),
}

impl Bill {
    /// Finds one anywhere in the text, such as a link or a message.
    pub fn find(text: &str) -> Result<Self, BillError> {
        let no_invoice = match find_invoice(text) {
            Ok(invoice) => return Ok(Self::Invoice(invoice)),
            Err(flaw) => flaw,
        };
        match find_requests(text) {
            Ok(_) if no_invoice != InvoiceError::NotAnInvoice => Err(no_invoice.into()),
            Ok(mut requests) if requests.len() == 1 => Ok(Self::Request(requests.remove(0))),
            Ok(requests) => Err(BillError::Several(requests.len())),
            Err(RequestError::NotARequest) => Err(no_invoice.into()),
            Err(flaw) => Err(flaw.into()),
        }
    }
}
