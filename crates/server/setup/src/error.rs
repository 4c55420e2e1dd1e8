//! What can go wrong with a bank's files.

use std::fmt::Display;
use std::path::{Path, PathBuf};
use tallow_admin::{Source, Stale};

/// Why a file or a folder cannot be used.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// It cannot be read or written, or holds the wrong thing.
    #[error("{}: {cause}", path.display())]
    File {
        /// The file.
        path: PathBuf,
        /// What is wrong.
        cause: String,
    },
    /// The plan has mistakes.
    #[error("{}", list(path, mistakes))]
    Plan {
        /// The plan's file.
        path: PathBuf,
        /// In order of line.
        mistakes: Vec<Mistake>,
    },
    /// The vault would undo something that the bank has done since it was backed up.
    #[error("vault/ is older than the bank, and nothing was changed: {}", explain(.0))]
    Stale(Stale),
    /// A certificate cannot be made.
    #[error("cannot make a certificate: {0}")]
    Certificate(#[from] rcgen::Error),
}

impl Error {
    pub(crate) fn file(path: &Path, cause: impl Display) -> Self {
        Self::File { path: path.to_owned(), cause: cause.to_string() }
    }
}

impl From<Stale> for Error {
    fn from(stale: Stale) -> Self {
        Self::Stale(stale)
    }
}

fn explain(stale: &Stale) -> String {
    let restore = "Restore a newer backup of vault/";
    let replace =
        "or run `tallow rotate certificates --at-once`, which stops the bank until you have copied the bundles";
    match stale {
        Stale::Seed(Source::File(path)) => {
            format!("{path} holds a seed that it lacks.\n{restore}, or run:  tallow import-seeds {path:?}")
        }
        Stale::Seed(source) => format!(
            "{source} has a seed that it lacks.\n{restore}, or fetch a signer's bundle or data folder from its \
             machine and run:  tallow import-seeds FOLDER"
        ),
        Stale::Authority(source) => {
            format!("{source} trusts a certificate authority whose key it lacks.\n{restore}, {replace}.")
        }
        Stale::Unordered(source) => format!(
            "{source} uses a certificate authority that it does not know.\n{restore}, {replace}. If it is \
             {source} that is old, move it away or stop it."
        ),
        Stale::Unconfirmed(source) => format!(
            "{source} is at a later step of `tallow rotate certificates`, and no sequencer answers to confirm it.\n\
             {restore}, or start a sequencer."
        ),
    }
}

fn list(path: &Path, mistakes: &[Mistake]) -> String {
    let line = |Mistake { line, cause }: &Mistake| format!("{}:{line}: {cause}", path.display());
    mistakes.iter().map(line).collect::<Vec<_>>().join("\n")
}

/// Names the file in another error.
pub(crate) trait At<T> {
    fn at(self, path: &Path) -> Result<T, Error>;
}

impl<T, E: Display> At<T> for Result<T, E> {
    fn at(self, path: &Path) -> Result<T, Error> {
        self.map_err(|cause| Error::file(path, cause))
    }
}

/// Something wrong in a plan.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Mistake {
    /// Counted from one.
    pub line: usize,
    /// What is wrong, and how to mend it.
    pub cause: String,
}
