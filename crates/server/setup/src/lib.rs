//! Turns the description of a bank into its keys, its certificates and a bundle for each node.
//!
//! A [`Plan`] is a checked `bank.toml`. A [`BankFolder`] is the operator's folder that is made from it:
//!
//! | Path | Holds | Goes to |
//! |---|---|---|
//! | `bank.toml` | the plan, and no secret | whoever runs a command |
//! | `machines/MACHINE/NODE/` | a [`Bundle`]: one node's settings and its own secrets | that machine |
//! | `admin/` | the certificate that runs the bank and, beside the vault, recovers it | whoever may recover it |
//! | `operators/NAME/operator/` | one that only runs it | that operator |
//! | `auditor/` | one that only looks | auditors, and the status page |
//! | `feeds/` | a key that only reads the feeds | whoever reconciles them |
//! | `treasury/` | the key that issues money | the treasury |
//! | `vault/` | the signing secrets and the certificate authority | a safe |

mod access;
mod archive;
mod bundle;
mod credentials;
mod error;
mod evidence;
mod files;
mod folder;
mod key_source;
mod keys;
mod last_seen;
mod mint_hold;
mod people;
mod permit;
mod plan;
pub mod program;
mod roster;
mod sealed;
mod successors;
mod treasury;
mod vault;

pub use access::{read_access, write_access};
pub use archive::ArchiveAccess;
pub use bundle::{Bundle, NodeSettings, PublicTls};
pub use error::{Error, Mistake};
pub use files::{read_secret, write_atomically};
pub use folder::{BankFolder, RANGES_PER_STORE, admin_settings};
pub use key_source::KeySource;
pub use keys::SignerKeys;
pub use last_seen::Kept;
pub use plan::{HealAfter, Kubernetes, Plan, PlannedArchive, PlannedCredentials, PlannedNode, PlannedS3, Pod};
pub use roster::Roster;
pub use treasury::KeyRotation;
pub use vault::Vault;

/// A `bank.toml` that explains every setting.
pub const EXAMPLE: &str = include_str!("example.toml");
/// One for a bank on Kubernetes.
pub const KUBERNETES_EXAMPLE: &str = include_str!("kubernetes.toml");
