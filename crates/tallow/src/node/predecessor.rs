//! The data of a removed node, found by a new one of the same name.
//!
//! The log knows a node by its id, and a machine knows it by name. So a node that was removed and then taken back starts
//! in the folder of an id that is revoked.

use anyhow::{Context, Result};
use std::fs;
use std::os::unix::fs::DirBuilderExt;
use tallow_disk::Disk;
use tallow_protocol::NodeId;
use tallow_setup::Bundle;
use tallow_store::OpenError;

/// How the name of the folder begins in which a removed node's files are kept.
pub const ASIDE_PREFIX: &str = "removed-";

/// Opens a role. If its folder is that of a removed node of this bank, it sets those files aside and starts empty.
pub fn open_past<M>(bundle: &Bundle, disk: &dyn Disk, mut open: impl FnMut() -> Result<M>) -> Result<M> {
    open().or_else(|error| {
        let Some(owner) = removed_owner(bundle, &error) else { return Err(error) };
        set_aside(bundle, disk, owner)
            .with_context(|| format!("cannot set aside the data of the removed node {owner}"))?;
        open()
    })
}

/// A bundle lists every node that had an id when it was written, so a lower id that it lacks is gone for good.
fn removed_owner(bundle: &Bundle, error: &anyhow::Error) -> Option<NodeId> {
    let owner = match (error.downcast_ref(), error.downcast_ref()) {
        (Some(tallow_sequencer::Error::OtherNode(owner)), _) => *owner,
        (_, Some(OpenError::Foreign { store, bank })) if *bank == bundle.genesis.charter.bank => *store,
        _ => return None,
    };
    (owner < bundle.member.id && bundle.settings.members.iter().all(|member| member.id != owner)).then_some(owner)
}

/// The files go into a folder within, since the node may have no right to rename its own.
fn set_aside(bundle: &Bundle, disk: &dyn Disk, owner: NodeId) -> Result<()> {
    let data = &bundle.settings.data_dir;
    let aside = data.join(format!("{ASIDE_PREFIX}{owner}"));
    fs::DirBuilder::new().recursive(true).mode(0o700).create(&aside)?;
    let mut names = disk.list()?;
    // What it knows of revoked certificates and of its program holds for any node. A draft of either may be on its way.
    names.retain(|name| name != "access" && name != "switch" && !name.starts_with('.'));
    // The files that name their owner go last, so that a start that is interrupted here comes here again.
    let (last, first): (Vec<_>, _) = names.into_iter().partition(|name| name == "manifest" || name.starts_with("log-"));
    for names in [first, last] {
        names.iter().try_for_each(|name| fs::rename(data.join(name), aside.join(name)))?;
        fs::File::open(&aside)?.sync_all()?;
        disk.sync_names()?;
    }
    tracing::warn!(folder = %aside.display(), "set aside the data of a removed node; delete it once this one is refilled");
    Ok(())
}
