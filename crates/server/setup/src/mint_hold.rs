//! `admin/mint-hold.json`, by which `tallow recover` tells `tallow resume-mints` which hold on mints the operator knows of.

use crate::{BankFolder, Error, files};
use serde::{Deserialize, Serialize};
use std::path::PathBuf;
use tallow_protocol::HoldId;

#[derive(Serialize, Deserialize)]
struct Noted {
    hold: HoldId,
}

impl BankFolder {
    /// The last hold that was noted here.
    pub fn mint_hold(&self) -> Result<Option<HoldId>, Error> {
        let path = self.mint_hold_path();
        path.exists().then(|| files::read_json(&path).map(|Noted { hold }| hold)).transpose()
    }

    /// Notes a hold.
    pub fn save_mint_hold(&self, hold: HoldId) -> Result<(), Error> {
        files::write_json(&self.mint_hold_path(), &Noted { hold })
    }

    fn mint_hold_path(&self) -> PathBuf {
        self.admin_path().join("mint-hold.json")
    }
}
