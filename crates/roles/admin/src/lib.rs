//! What an operator does to a running bank. Nothing here does IO.
//!
//! Each [`Procedure`] runs inside an [`Admin`], which is a [`Machine`](tallow_protocol::Machine) with the role
//! `Admin`. Drive it until it halts, showing [`Admin::progress`] on the way, then call [`Admin::finish`].
//!
//! A procedure keeps no record of its own. It looks at the bank, takes the one step that is due, and looks again,
//! and each change names the version of the view from which it was worked out. So a procedure can be interrupted
//! at any moment and simply run again.

mod admin;
mod archive;
mod ask_signer;
mod audit;
mod change;
mod confirm_time;
mod correct_deposits;
mod enrol;
#[cfg(test)]
mod fixture;
mod instruct;
mod loss;
mod members;
mod money;
mod outage;
mod permit;
mod procedure;
mod read_view;
mod recover;
mod replace_sequencer;
mod resume_mints;
mod statements;
mod status;
mod stores;
mod survey;
mod table;
mod vault;

pub use admin::Admin;
pub use archive::{
    ArchiveFacts, AwaitArchive, CheckBundles, LeaveArchive, ReadArchive, ReadLogEnd, SetArchive, SetAtRisk,
};
pub use audit::{Audit, AuditReport, CheckSources, EpochAudit, RaiseBooks, SourceCheck, Verdict};
pub use change::{Change, WithConsent, WithoutSpares};
pub use confirm_time::ConfirmTime;
pub use correct_deposits::CorrectDeposits;
pub use enrol::{Applicant, Enrol};
pub use instruct::Instruct;
pub use loss::{LostPayouts, RaiseLoss, Raised};
pub use members::{AddSpares, ChangeMembers, MoveSequencers};
pub use money::{EpochStatus, Money};
pub use outage::ConfirmDisks;
pub use permit::{Founder, FounderDisk, Permit, Refusal};
pub use procedure::{Error, Procedure, Progress, Step};
pub use read_view::{ReadAnyView, ReadChanges, ReadView};
pub use recover::{Ending, Exposure, LostKeyset, Recover, RecoverOptions, RecoveryReport, RivalHistory};
pub use replace_sequencer::ReplaceSequencer;
pub use resume_mints::{Hold, ReadHold, ResumeMints};
pub use statements::ReadStatements;
pub use status::{ArchiveReport, Health, Margin, NodeStatus, RoleMargin, Status, StatusReport, ZoneStatus};
pub use stores::ChangeStores;
pub use survey::Survey;
pub use vault::{Evidence, Holdings, Source, Stale};
