//! A signer's keys from outside its bundle, such as a secrets manager or a KMS.

use crate::error::{At, Error};
use crate::{SignerKeys, files};
use rustix::fs::{MemfdFlags, OFlags, StatVfsMountFlags, fcntl_setfl, memfd_create, statfs, statvfs};
use serde::{Deserialize, Serialize};
use std::fs::File;
use std::io::{self, ErrorKind, Read};
use std::os::fd::OwnedFd;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::time::{Duration, Instant};
use zeroize::Zeroizing;

const COMMAND_TIME_MAX: Duration = Duration::from_secs(30);
/// Enough for 10,000 seeds.
const OUTPUT_BYTES_MAX: usize = 1 << 20;
const TMPFS_MAGIC: i128 = 0x0102_1994;

/// Where a signer gets the contents of the vault's `keys.json`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum KeySource {
    /// A file that the platform mounts.
    File(PathBuf),
    /// A program that prints them, and its arguments. No shell reads those.
    Command(Vec<String>),
}

impl KeySource {
    /// Reads the file, or runs the command. No error repeats what either gave.
    pub fn fetch(&self) -> Result<SignerKeys, Error> {
        match self {
            Self::File(path) if is_secret_mount(path) => {
                files::parse_secret_json(path, &Zeroizing::new(files::read_text(path)?))
            }
            Self::File(path) => files::read_secret_json(path),
            Self::Command(words) => {
                let program = Path::new(words.first().map_or("", String::as_str));
                let output = output_of(Command::new(program).args(words.iter().skip(1)), COMMAND_TIME_MAX);
                let output = output.map_err(|cause| format!("the command for the keys {cause}")).at(program)?;
                let keys = files::parse_secret_json(program, &output);
                keys.map_err(|_| Error::file(program, "the command did not print a keys.json that this release reads"))
            }
        }
    }
}

/// A container gets its secrets on a read-only tmpfs that only it sees, and often cannot choose their mode.
fn is_secret_mount(path: &Path) -> bool {
    statfs(path).is_ok_and(|it| i128::from(it.f_type) == TMPFS_MAGIC)
        && statvfs(path).is_ok_and(|it| it.f_flag.contains(StatVfsMountFlags::RDONLY))
}

/// The command's complaints go to this process's standard error.
fn output_of(command: &mut Command, time_max: Duration) -> Result<Zeroizing<String>, String> {
    let child = command.stdin(Stdio::null()).stdout(Stdio::piped()).spawn();
    let mut child = child.map_err(|error| format!("does not start: {error}"))?;
    let output = await_output(&mut child, Instant::now() + time_max);
    // Neither call does anything to a child that has been waited for.
    _ = child.kill();
    _ = child.wait();
    output
}

/// The command's end is the end of its output. An agent that it leaves running may keep the pipe open for ever.
fn await_output(child: &mut Child, deadline: Instant) -> Result<Zeroizing<String>, String> {
    let pipe = child.stdout.take().expect("it was piped");
    fcntl_setfl(&pipe, OFlags::NONBLOCK).map_err(|error| format!("cannot be read: {error}"))?;
    // A buffer that grew would leave copies of the keys behind.
    let (mut pipe, mut bytes) =
        (pipe.take(OUTPUT_BYTES_MAX as u64), Zeroizing::new(Vec::with_capacity(OUTPUT_BYTES_MAX + 1)));
    while Instant::now() < deadline {
        let status = child.try_wait().map_err(|error| format!("cannot be waited for: {error}"))?;
        match (pipe.read_to_end(&mut bytes), status) {
            (Err(error), _) if error.kind() != ErrorKind::WouldBlock => return Err(format!("gave no text: {error}")),
            _ if pipe.limit() == 0 => return Err("failed, since it printed too much".into()),
            (_, Some(status)) if !status.success() => return Err(format!("failed ({status})")),
            (_, Some(_)) => {
                let text = str::from_utf8(&bytes).map_err(|error| format!("gave no text: {error}"))?;
                return Ok(Zeroizing::new(text.into()));
            }
            (_, None) => std::thread::sleep(Duration::from_millis(2)),
        }
    }
    Err("did not end in time".into())
}

impl SignerKeys {
    /// Puts the keys in a file that has no name and is on no disk, for this process to pass on when it restarts.
    pub fn to_memory_file(&self) -> Result<OwnedFd, Error> {
        let path = Path::new(Self::FILE);
        let file = File::from(memfd_create(Self::FILE, MemfdFlags::CLOEXEC).map_err(io::Error::from).at(path)?);
        file.write_all_at(files::json_text(path, self)?.as_bytes(), 0).at(path)?;
        Ok(file.into())
    }

    /// Reads such a file.
    pub fn from_memory_file(file: OwnedFd) -> Result<Self, Error> {
        let (path, mut text) = (Path::new(Self::FILE), Zeroizing::new(String::with_capacity(OUTPUT_BYTES_MAX + 1)));
        File::from(file).read_to_string(&mut text).at(path)?;
        files::parse_secret_json(path, &text)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::os::unix::fs::PermissionsExt;

    fn shell(script: &str) -> KeySource {
        KeySource::Command(["/bin/sh", "-c", script].map(String::from).into())
    }

    #[test]
    fn a_command_or_a_private_file_gives_the_keys() {
        let (folder, keys) = (tempfile::tempdir().unwrap(), SignerKeys::generate());
        keys.write(folder.path()).unwrap();
        let path = folder.path().join(SignerKeys::FILE);
        assert!(shell(&format!("cat {path:?}")).fetch().unwrap() == keys);
        assert!(KeySource::File(path.clone()).fetch().unwrap() == keys);
        assert!(shell(&format!("cat {path:?}; exit 1")).fetch().is_err(), "a command that failed was believed");
        std::fs::set_permissions(&path, PermissionsExt::from_mode(0o644)).unwrap();
        assert!(KeySource::File(path).fetch().err().unwrap().to_string().contains("chmod 600"));
    }

    #[test]
    fn a_command_may_leave_an_agent_running() {
        let output =
            output_of(Command::new("/bin/sh").args(["-c", "sleep 30 2>&- & echo keys"]), Duration::from_secs(10));
        assert_eq!(output.as_deref().map(String::as_str), Ok("keys\n"));
    }

    #[test]
    fn a_bad_command_gets_an_error_that_repeats_none_of_its_output() {
        for (source, cause) in [
            (KeySource::Command(vec!["/no/such/program".into()]), "does not start"),
            (KeySource::Command(Vec::new()), "does not start"),
            (shell("echo hunter2; exit 3"), "exit status: 3"),
            (shell(r#"echo '{"version": 2, "index": "hunter2"}'"#), "did not print a keys.json"),
            (shell("true"), "did not print a keys.json"),
            (shell("exec yes hunter2"), "failed"),
        ] {
            let error = source.fetch().err().unwrap().to_string();
            assert!(error.contains(cause) && !error.contains("hunter2"), "{error}");
        }
        let hung = output_of(Command::new("sleep").arg("600"), Duration::from_millis(50));
        assert_eq!(hung.err().as_deref(), Some("did not end in time"));
    }
}
