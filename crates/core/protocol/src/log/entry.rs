//! What the log holds.

use crate::{
    Authorities, Claim, Correction, Enrolment, EpochNumber, Fingerprint, HoldId, Member, NamedOperator, Placement,
    Recount, Service, Switch, Terms, Timekeeping, Timestamp,
};
use borsh::{BorshDeserialize, BorshSerialize};
use std::io;
use tallow_cashu::Point;

/// One entry. The leader checks it before appending it, so once committed it is unconditional.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Entry {
    /// A batch of spends.
    Claims(Vec<Claim>),
    /// Anything else.
    Command(Command),
}

impl Entry {
    /// The first byte of a batch of spends from before format version 7. Nodes replay those from different checkpoints, and
    /// must all make the same records, so their claims are [untagged](crate::Provisos::is_untagged).
    pub const UNTAGGED_CLAIMS: u8 = 0;
    const COMMAND: u8 = 1;
    /// The first byte of any later batch.
    pub const CLAIMS: u8 = 2;
}

impl BorshSerialize for Entry {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        match self {
            Self::Claims(claims) => (Self::CLAIMS, claims).serialize(writer),
            Self::Command(command) => (Self::COMMAND, command).serialize(writer),
        }
    }
}

impl BorshDeserialize for Entry {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        match u8::deserialize_reader(reader)? {
            Self::COMMAND => Command::deserialize_reader(reader).map(Self::Command),
            kind @ (Self::UNTAGGED_CLAIMS | Self::CLAIMS) => {
                let mut claims = Vec::<Claim>::deserialize_reader(reader)?;
                claims.iter_mut().for_each(|claim| claim.provisos.is_untagged |= kind == Self::UNTAGGED_CLAIMS);
                Ok(Self::Claims(claims))
            }
            kind => Err(io::Error::new(io::ErrorKind::InvalidData, format!("no entry is of the kind {kind}"))),
        }
    }
}

/// A change to the [`View`](crate::View) or the books. Logs hold these, so a new rule needs a new kind, at the end.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Command {
    /// Advances log time, and with it every epoch that is due for its next step.
    Time(Timestamp),
    /// Like [`Command::Reseed`], but the new epochs take the next numbers. Old logs have it.
    ReseedInOrder(Fingerprint),
    /// Stops or resumes new spends and outputs in an epoch. Retries are still answered.
    Freeze {
        /// The epoch.
        epoch: EpochNumber,
        /// Whether to stop them.
        frozen: bool,
    },
    /// Like [`Command::TreasuryKeys`], but forgets the replaced keys. Old logs have it.
    TreasuryKeysUnrecorded(Vec<Point>),
    /// Replaces the list of members.
    Members(Vec<Member>),
    /// Replaces the placement of ranges.
    Place(Placement),
    /// Changes nothing. It marks a position at which sequencers note their totals and stores recount.
    Audit,
    /// Hands out ids to nodes that are to become members.
    Enrol(Enrolment),
    /// Replaces the certificate authorities that nodes trust.
    Authorities(Authorities),
    /// Sets log time back, because it is ahead of the clocks. No epoch returns to an earlier stage.
    Rewind(Timestamp),
    /// Replaces what the log remembers about the sequencers' clocks. The view stays as it is.
    Timekeeping(Box<Timekeeping>),
    /// Like [`Command::AcceptLoss`], but holds no mints. Old logs have it.
    RaiseLoss(u128),
    /// Notes that the leader has refused a spend of more than this keyset issued. The view stays as it is.
    Overdrawn(EpochNumber),
    /// Ends the hold on mints, if it is this one. The view stays as it is.
    ResumeMints(HoldId),
    /// Raises the sum of all accepted losses and holds mints, unless that sum is reached already. The view stays as it is.
    AcceptLoss {
        /// The sum to reach.
        sum: u128,
        /// It replaces any earlier hold.
        hold: HoldId,
    },
    /// Like [`Command::Recount`], but counts pooled records as if claims had written them. Old logs have it.
    RaiseBooks(Box<crate::old::v6::Raise>),
    /// Names the archive to which the bank must ship its log, or none.
    SetArchive(Option<Fingerprint>),
    /// Replaces the correction of the totals of deposits. The view stays as it is.
    CorrectDeposits(Box<Correction>),
    /// Limits what the inputs of commits that the archive lacks may be worth, or lifts that limit.
    SetAtRisk(Option<u64>),
    /// Retires every issuing epoch, and opens new ones under the seed with this fingerprint. Their numbers
    /// [jump](crate::View::number_after_reseed).
    Reseed(Fingerprint),
    /// Replaces [`Ledger::furthest_time`](crate::Ledger::furthest_time). Only old logs lower it. The view stays as it is.
    FurthestTime(Timestamp),
    /// From here on, log time closes the days that it passes. Old logs passed midnights too, and nodes replay those from
    /// different checkpoints. The view stays as it is.
    OpenDaybook,
    /// Replaces the bank's terms. Epochs that are open keep their fee and their dates.
    SetTerms(Box<Terms>),
    /// Stops or resumes deposits or payouts. Retries are still answered.
    Pause {
        /// Which of them.
        service: Service,
        /// Whether to stop them.
        paused: bool,
    },
    /// Says who ordered the command in the next entry. The view stays as it is.
    Attribute(Box<Attribution>),
    /// Like [`Command::FeedKeys`], but forgets the replaced keys. Old logs have it.
    FeedKeysUnrecorded(Vec<Point>),
    /// Replaces the list of named operators. One who is left out is revoked.
    Operators(Vec<NamedOperator>),
    /// Like [`Command::Switch`], but names no release. Old logs have it.
    ListedSwitch(crate::ListedSwitch),
    /// Like [`Command::Revoke`], but keysets that were revoked before stay frozen. Old logs have it.
    RevokeKeepingFreezes(Fingerprint, Point),
    /// Revokes the keysets of every seed but one, and the key that signs receipts. Retries are still answered.
    Revoke {
        /// The seed of the active epoch.
        keep: Fingerprint,
        /// The key for receipts that signers derive from it.
        receipt_key: Point,
    },
    /// Lets signers do without the keysets of a seed that nobody has any more.
    GiveUpSeed(Fingerprint),
    /// Says that the bank is leaving its archive for this one, or for none. [`Self::SetArchive`] ends the move.
    MoveArchive(Option<Fingerprint>),
    /// Has every node run another program.
    Switch(Switch),
    /// Says that the archive's keys below this number may be a thief's.
    RetireArchiveKeys(u32),
    /// Notes that a member holds committed spends which this history lacks. No payment clears until a recovery.
    Unpooled(crate::NodeId),
    /// Replaces the keys that may sign treasury notes.
    TreasuryKeys(Vec<Point>),
    /// Replaces the keys that may only read the feeds.
    FeedKeys(Vec<Point>),
    /// From here on, an epoch opens frozen if the bank [is](crate::View::is_frozen). In old logs it does not, and nodes
    /// replay those from different checkpoints.
    InheritFreezes,
    /// Notes that log time has passed all that a [lost history may have reached](crate::Ledger::may_lack_time). The view
    /// stays as it is.
    TimeRegained,
    /// Brings the ledger's drift to what an audit found, if a recount is due. The view stays as it is.
    Recount(Box<Recount>),
    /// Notes that the entry before has removed a member. A list of members does not show that by itself, and a removal is
    /// a [remedy](Self::is_remedy). The view stays as it is.
    Removed,
    /// Opens the day of this time again, if clocks that were ahead have closed it. The view stays as it is.
    ReopenDays(Timestamp),
    /// Ends a [restore](crate::Restoring): two replicas of each range have saved the records that it left for later.
    Restored,
}

impl Command {
    /// Whether it may shut somebody out or hold money back. A node keeps such an entry for a recovery, as it keeps a spend.
    pub fn is_remedy(&self) -> bool {
        matches!(
            self,
            Self::TreasuryKeys(_)
                | Self::TreasuryKeysUnrecorded(_)
                | Self::FeedKeys(_)
                | Self::FeedKeysUnrecorded(_)
                | Self::Reseed(_)
                | Self::ReseedInOrder(_)
                | Self::Revoke { .. }
                | Self::RevokeKeepingFreezes(..)
                | Self::Freeze { frozen: true, .. }
                | Self::Pause { paused: true, .. }
                | Self::SetTerms(_)
                | Self::SetAtRisk(Some(_))
                | Self::Operators(_)
                | Self::RetireArchiveKeys(_)
                | Self::Removed
        )
    }
}

/// Who ordered a change.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Attribution {
    /// The operator's name.
    pub operator: String,
    /// The change in words. They are in the log, since releases that worded it differently would have different ledgers.
    pub change: String,
}

impl Attribution {
    /// Stands for the operator where the leader has acted by itself. No operator's name has a space.
    pub const BANK: &str = "the bank";
}
