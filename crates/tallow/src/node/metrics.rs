//! The numbers that belong to a node's process, whatever its role.

use super::KeysReport;
use tallow_protocol::{Access, Fingerprint, Metrics, Role};
use tallow_runtime::Credentials;
use tallow_setup::Bundle;

pub fn report(bundle: &Bundle, credentials: &Credentials, seeds: &[Fingerprint], metrics: &mut Metrics) {
    let Bundle { member, settings, genesis, .. } = bundle;
    metrics
        .gauge("info", "Which node this is, what it runs, and a digest of the certificates that it uses.", 1.0)
        .label("node", &member.name)
        .label("role", member.role.name())
        .label("zone", &member.zone)
        .label("version", env!("CARGO_PKG_VERSION"))
        .label("certificates", credentials.digest());
    metrics.counter("log_lines_dropped", "Lines of the log that could not be written.", crate::logs::lines_dropped());
    let Access { authorities, revoked } = credentials.access().borrow().clone();
    let revoked = revoked.into_iter().collect();
    let (bank, has_data_among_bundles) = (genesis.charter.bank, bundle.has_data_among_bundles());
    KeysReport { bank, id: member.id, authorities, seeds: seeds.into(), revoked, has_data_among_bundles }
        .add_to(metrics);
    if matches!(member.role, Role::Sequencer | Role::Store)
        && let Ok(disk) = rustix::fs::statvfs(&settings.data_dir)
    {
        let bytes = |blocks: u64| blocks as f64 * disk.f_frsize as f64;
        metrics.gauge("disk_free_bytes", "Space left on the file system of its data.", bytes(disk.f_bavail));
        metrics.gauge("disk_size_bytes", "The size of that file system.", bytes(disk.f_blocks));
    }
}
