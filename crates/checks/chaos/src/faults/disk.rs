//! Harm to a node's files. None of it knows their formats.

use crate::seed;
use anyhow::{Context, Result};
use std::fs::{self, File};
use std::io::ErrorKind;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

fn files(folder: &Path) -> Result<Vec<PathBuf>> {
    let mut found = Vec::new();
    for entry in fs::read_dir(folder)? {
        let path = entry?.path();
        found.extend(if path.is_dir() { files(&path)? } else { vec![path] });
    }
    found.sort();
    Ok(found)
}

/// Leaves the folder empty, as a new disk would be.
pub fn erase(folder: &Path) -> Result<()> {
    if folder.exists() {
        fs::remove_dir_all(folder)?;
    }
    Ok(fs::create_dir_all(folder)?)
}

/// The name and bytes of every file.
pub fn contents(folder: &Path) -> Result<Vec<(PathBuf, Vec<u8>)>> {
    files(folder)?.into_iter().map(|path| Ok((path.clone(), fs::read(path)?))).collect()
}

/// Makes `to` a copy of `from`. A node that keeps no state may have no folder.
pub fn copy(from: &Path, to: &Path) -> Result<()> {
    erase(to)?;
    for file in if from.exists() { files(from)? } else { Vec::new() } {
        let copy = to.join(file.strip_prefix(from)?);
        fs::create_dir_all(copy.parent().unwrap_or(to))?;
        fs::copy(file, copy)?;
    }
    Ok(())
}

/// Flips `count` bits in each file, or in one file drawn by its contents' size. Returns how many it flipped.
pub fn flip_bits(folder: &Path, count: usize, in_every_file: bool) -> Result<usize> {
    seed::isolate(|| flip_drawn_bits(folder, count, in_every_file))
}

fn flip_drawn_bits(folder: &Path, count: usize, in_every_file: bool) -> Result<usize> {
    let mut used = Vec::new();
    for path in files(folder)? {
        // A running node may delete a file at any time.
        match File::options().read(true).write(true).open(&path).and_then(|file| Ok((file, fs::read(&path)?))) {
            // Space that is set aside but not yet written is all zeros, and a flip there would prove little.
            Ok((file, bytes)) => used.extend(bytes.iter().rposition(|&byte| byte != 0).map(|last| (file, last + 1))),
            Err(error) if error.kind() == ErrorKind::NotFound => {}
            Err(error) => return Err(error.into()),
        }
    }
    if !in_every_file {
        used = used.into_iter().max_by_key(|(_, length)| fastrand::usize(..*length)).into_iter().collect();
    }
    for (file, length) in used.iter().flat_map(|file| std::iter::repeat_n(file, count)) {
        let (offset, mut byte) = (fastrand::u64(..*length as u64), [0]);
        file.read_exact_at(&mut byte, offset)?;
        file.write_all_at(&[byte[0] ^ (1 << fastrand::u8(..8))], offset)?;
    }
    Ok(used.len() * count)
}

/// Flips one bit of the file that holds the most, and in its first half, so that it cannot pass for a torn last write.
pub fn flip_early_bit(folder: &Path) -> Result<()> {
    // Zeros may be padding that no checksum covers.
    let used = |bytes: &[u8]| (0..bytes.len()).filter(|&offset| bytes[offset] != 0).collect::<Vec<_>>();
    let files = contents(folder)?.into_iter().map(|(path, bytes)| (used(&bytes), path, bytes));
    let (used, path, bytes) = files.max_by_key(|(used, ..)| used.len()).context("the disk is empty")?;
    let offset = *used.get((used.len() as f64 * fastrand::f64() / 2.0) as usize).context("the disk is empty")?;
    let flipped = bytes[offset] ^ (1 << fastrand::u8(..8));
    Ok(File::options().write(true).open(path)?.write_all_at(&[flipped], offset as u64)?)
}
