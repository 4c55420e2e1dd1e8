//! All that the archive asks of an object store.

use bytes::Bytes;
use std::fmt::Debug;
use std::io;
use std::time::Duration;

/// Objects under names with slashes. Each call sees every write that ended before it began, and ends if the bucket falls silent.
///
/// After an error, a write may or may not have happened.
pub trait Bucket: Debug + Send + Sync {
    /// Where it is.
    fn url(&self) -> &str;

    /// The server that has that URL, if the URL does not say.
    fn server(&self) -> &str {
        ""
    }

    /// Saves a whole object durably, unless the name is taken. Of all who race for a name, at most one gets `true`.
    fn create(&self, name: &str, bytes: Bytes) -> io::Result<bool>;

    /// Reads objects side by side. One that does not exist is `None`, and any that cannot be read fails the call.
    fn read(&self, names: &[String]) -> io::Result<Vec<Option<Bytes>>>;

    /// Reads an object up to this length.
    fn read_start(&self, name: &str, length: usize) -> io::Result<Option<Bytes>>;

    /// The same for several objects, which a bucket that is far away reads side by side.
    fn read_starts(&self, names: &[String], length: usize) -> io::Result<Vec<Option<Bytes>>> {
        names.iter().map(|name| self.read_start(name, length)).collect()
    }

    /// The last parts of the names of the objects and folders that are directly in a folder. A folder may be empty.
    fn list(&self, folder: &str) -> io::Result<Vec<String>>;

    /// Removes an object, if it exists.
    fn remove(&self, name: &str) -> io::Result<()>;

    /// Removes objects in any order, which a bucket that is far away does side by side. After an error any of them may be left.
    fn remove_all(&self, names: &[String]) -> io::Result<()> {
        names.iter().rev().try_for_each(|name| self.remove(name))
    }

    /// Asks its server for the time since 1970. The answer is `None` unless that server's clock is independent of the bank's,
    /// and nobody on the way can forge or repeat its answer.
    fn time(&self) -> io::Result<Option<Duration>> {
        Ok(None)
    }

    /// How long a job that uses it takes in the simulator. A real bucket has no answer.
    fn latency(&self) -> Option<Duration> {
        None
    }
}
