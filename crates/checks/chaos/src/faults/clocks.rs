//! Sets the wall clocks of a bank's processes and reboots their machines, by a library that they preload.

use anyhow::{Context, Result, ensure};
use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;

/// The clocks of the processes that are started with [`WrongClocks::environment`].
#[derive(Debug)]
pub struct WrongClocks {
    folder: PathBuf,
}

impl WrongClocks {
    /// Builds the library with `cc`, and keeps it and the settings in `folder`.
    pub fn build(folder: &Path) -> Result<Self> {
        let (clocks, source) = (Self { folder: folder.into() }, folder.join("wrong_clock.c"));
        fs::create_dir_all(folder)?;
        fs::write(&source, include_str!("wrong_clock.c"))?;
        let built = Command::new("cc").args(["-shared", "-fPIC", "-o"]).args([clocks.library(), source]).output();
        let built = built.context("setting a node's clock needs a C compiler, `cc`")?;
        ensure!(built.status.success(), "`cc` failed:\n{}", String::from_utf8_lossy(&built.stderr));
        Ok(clocks)
    }

    fn library(&self) -> PathBuf {
        self.folder.join("wrong_clock.so")
    }

    /// The variables that a process needs, each as `NAME=VALUE`.
    pub fn environment(&self) -> [String; 2] {
        [format!("WRONG_CLOCK={}", self.folder.display()), format!("LD_PRELOAD={}", self.library().display())]
    }

    /// Puts the wall clocks of these nodes this far ahead, at once. `dev` names every command that is not a node.
    pub fn set(&self, nodes: &[impl AsRef<str>], seconds: i64) -> Result<()> {
        nodes.iter().try_for_each(|node| self.write(node.as_ref(), &seconds.to_string()))
    }

    /// Gives the processes that start from now on a new boot id.
    pub fn reboot(&self) -> Result<()> {
        self.write("boot_id", &format!("{:032x}", fastrand::u128(..)))
    }

    fn write(&self, name: &str, text: &str) -> Result<()> {
        let next = self.folder.join("next");
        fs::write(&next, text)?;
        Ok(fs::rename(next, self.folder.join(name))?)
    }
}
