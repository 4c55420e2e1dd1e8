//! Takes the mark that the treasury kept, and gives it a new one.
//!
//! The signer adds the old mark to its own, and every barrier carries those. So the answer comes only from a leader whose
//! log holds it, and a bank that lacks it stops. The bank's own signature makes a mark evidence. The treasury's key
//! guards only the new mark, since a bank that is stopped or restored may not know the present one.

use super::treasury::{authorized, reply};
use super::{Known, Need, Progress, Stop, unexpected};
use crate::work::{Check, Checked};
use smallvec::smallvec;
use tallow_cashu::treasury::{Answer, MarkQuery, SignedMark};
use tallow_cashu::{Code, Refusal};
use tallow_protocol::{Generation, LastSeen};

pub(super) enum MarkExchange {
    CheckingMark,
    /// With the generation of the old mark.
    Showing(Generation),
    /// These two have the new mark.
    CheckingCaller(String),
    Attesting(String),
}

impl MarkExchange {
    pub fn start(query: &MarkQuery, known: &Known) -> (Self, Need) {
        let Some(seen) = &query.seen else { return (Self::Showing(Generation::default()), Need::Refresh) };
        // A bank that has gone back to before a revocation must still know the key that it had afterwards.
        let (digests, signature) = (vec![SignedMark::digest(&seen.mark)], Some(seen.signature));
        let keys = known.secrets.receipt_keys_around(&known.view.receipt_key());
        (
            Self::CheckingMark,
            Need::Check(
                keys.into_iter().map(|keys| Check::Signature { keys, digests: digests.clone(), signature }).collect(),
            ),
        )
    }

    pub fn advance(&mut self, progress: Progress, query: &MarkQuery, known: &Known) -> Result<Need, Stop> {
        let need;
        (*self, need) = match (&*self, progress) {
            // A revoked key is a thief's, who must not be able to stop the bank. Refusing a rival stops only its caller.
            (Self::CheckingMark, Progress::Checked(results)) if results[0] == Checked::Holds => {
                let seen = query.seen.as_ref().and_then(SignedMark::decode::<LastSeen>).unwrap_or_default();
                (Self::Showing(seen.mark.generation()), Need::Refresh)
            }
            (Self::CheckingMark, Progress::Checked(results)) => {
                let seen = query.seen.as_ref().filter(|_| results[1] == Checked::Holds).and_then(SignedMark::decode);
                let seen: LastSeen =
                    seen.ok_or_else(|| Refusal::new(Code::Malformed, "the mark is damaged, or not this bank's"))?;
                (Self::Showing(seen.mark.generation()), Need::Show(seen))
            }
            (Self::Showing(old), Progress::Refreshed(_)) => (Self::Showing(*old), Need::Mark),
            // No barrier can carry such a mark, and a new one in its place would bury the evidence.
            (Self::Showing(old), Progress::Mark(new)) if !new.lineage.includes(*old) => {
                let detail = "the mark is of a rival history, which no recovery of this bank has met; \
                              `tallow recover` states that loss if it finds the mark in treasury/seen.json";
                return Err(Refusal::new(Code::Malformed, detail).into());
            }
            (Self::Showing(_), Progress::Mark(new)) => {
                let digest = MarkQuery::digest(&known.view.charter.receipt_key, query.seen.as_ref());
                let caller = Check::treasury(known.view, digest, query.signature);
                (Self::CheckingCaller(SignedMark::encode(&new)), Need::Check(smallvec![caller]))
            }
            (Self::CheckingCaller(mark), Progress::Checked(results)) => {
                authorized(&results)?;
                (Self::Attesting(mark.clone()), Need::Attest(smallvec![SignedMark::digest(mark)]))
            }
            (Self::Attesting(mark), Progress::Attested(signatures)) => {
                return Ok(reply(Answer::Mark(SignedMark { mark: mark.clone(), signature: signatures[0] })));
            }
            (_, progress) => unexpected(&progress),
        };
        Ok(need)
    }
}
