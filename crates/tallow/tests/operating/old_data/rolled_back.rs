//! Sequencers' disks that an earlier release wrote are put back, before the upgrade or after it.

use super::killed::{SEQUENCERS, is_whole, pay, second_spends, unpack};
use super::unpacked::{BACKUPS, Call, MEMORY, Unpacked};
use crate::bank::{PATIENCE, copy_folder, tallow, until};
use std::fs;
use std::path::Path;
use tallow_wallet::Client;

/// Kills the sequencers, and starts them on the disks in a folder, as if rebooted.
fn restore_sequencers(bank: &mut Unpacked, from: &Path) {
    for name in SEQUENCERS {
        bank.kill(name);
        let disk = bank.dir().join("data").join(name);
        fs::remove_dir_all(&disk).unwrap();
        _ = fs::remove_dir_all(bank.dir().join(MEMORY).join(name));
        copy_folder(&from.join(name), &disk);
    }
    bank.start_all_but(&[]);
}

/// Offers the swaps at every gateway until `status` calls for a recovery, and for a while after.
fn honours_none(bank: &Unpacked, swaps: &[String]) {
    let offer = || {
        std::thread::scope(|scope| {
            for (gateway, swap) in bank.gateways.chunks(1).flat_map(|it| swaps.iter().map(move |swap| (it, swap))) {
                scope.spawn(move || {
                    let client = Client::new(gateway, None).unwrap();
                    let reply = client.attempt("/v1/swap", Some(swap.as_bytes()), PATIENCE / 60);
                    assert!(!matches!(reply, Ok((200, _))), "a coin was honoured twice: {swap}");
                });
            }
        });
    };
    until("`status` to name `tallow recover`", || {
        offer();
        let status = tallow(bank.dir(), &["status"]);
        assert!(!status.status.success());
        String::from_utf8([status.stdout, status.stderr].concat()).unwrap().contains("tallow recover")
    });
    (0..4).for_each(|_| offer());
}

fn logs_that_were_rolled_back_before_the_upgrade_honour_no_coin_twice(release: &str) {
    let mut bank = unpack(release);
    let (data, newest, backups) = (bank.dir().join("data"), bank.dir().join("newest"), bank.dir().join(BACKUPS));
    copy_folder(&data, &newest);
    restore_sequencers(&mut bank, &backups);
    honours_none(&bank, &second_spends(&Call::read(bank.dir())).step_by(25).collect::<Vec<_>>());
    restore_sequencers(&mut bank, &newest);
    is_whole(&mut bank);
}

fn logs_from_before_the_upgrade_that_are_put_back_after_it_honour_no_coin_twice(release: &str) {
    let mut bank = unpack(release);
    let before = bank.dir().join("before");
    copy_folder(&bank.dir().join("data"), &before);
    is_whole(&mut bank);
    let paid = pay(&bank);
    // An audit passes only once every store has applied what came before it.
    bank.run(&["audit"]);
    let client = bank.client();
    let keyset = client.active_keyset().into_result().unwrap().info.id;
    let rival = tallow_wallet::Swap::exchange(&paid.spent, keyset, 255, tallow_wallet::random);

    restore_sequencers(&mut bank, &before);
    honours_none(&bank, &[serde_json::to_string(&rival.request()).unwrap()]);
    assert!(bank.run(&["recover", "--accept-loss=0", "--last-payout=0"]).contains("so there may be none"));
    bank.may_doubt_outputs = release < "0.7.0";
    paid.still_stands(&bank.gateways);
    is_whole(&mut bank);
}

for_each_release!(
    logs_that_were_rolled_back_before_the_upgrade_honour_no_coin_twice,
    logs_from_before_the_upgrade_that_are_put_back_after_it_honour_no_coin_twice
);
