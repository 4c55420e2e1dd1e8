//! A bank, a payee and a line to them that a test can spoil, and the apps that use that line.

use crate::bank::{Bank, LIFE};
use crate::http;
use pollster::block_on;
use std::cell::{Cell, RefCell, RefMut};
use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;
use tallow_cashu::lock::Condition;
use tallow_sdk::{AsyncWallet, EntryKind, Host, Hosted, Options, Outcome, REVISION, Reply, Result, State, Status};

pub const BANK: &str = "http://bank";
pub const PAYEE: &str = "http://payee";
pub const SWAP: &str = "/v1/swap";

pub type App = AsyncWallet<Hosted<Phone>>;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Line {
    #[default]
    Sound,
    Down,
    /// Requests for this path do not arrive.
    LosesRequests(&'static str),
    /// They arrive, and their replies do not.
    LosesReplies(&'static str),
}

pub struct World {
    bank: RefCell<Bank>,
    pub line: Cell<Line>,
    /// The status with which the payee answers. It gives none until a test sets this.
    pub payees_status: Cell<Option<u16>>,
    /// What comes with that status, in place of a refusal in JSON.
    pub payees_body: Cell<Option<&'static str>>,
    /// The path of each request that has reached the bank.
    pub paths: RefCell<Vec<String>>,
    /// The last body that was posted to the payee.
    pub posted: RefCell<Vec<u8>>,
}

/// An app's storage. Its clones share the rows.
#[derive(Clone)]
pub struct Phone {
    world: Rc<World>,
    rows: Rc<RefCell<BTreeMap<String, String>>>,
}

/// Without patience a call tries each request once, so no result depends on the speed of the machine.
fn options() -> Options {
    Options { patience: Duration::ZERO, ..Options::new([BANK]) }
}

impl World {
    pub fn new(fee_ppk: u64) -> Rc<Self> {
        let (line, payees_status, payees_body, paths, posted) = Default::default();
        Rc::new(Self { bank: Bank::new(fee_ppk).into(), line, payees_status, payees_body, paths, posted })
    }

    pub fn bank(&self) -> RefMut<'_, Bank> {
        self.bank.borrow_mut()
    }

    pub fn issue(&self, amount: u64) -> String {
        self.bank().issue(amount).to_string()
    }

    /// A token of one coin that only the bank's own key opens until `locktime`, and anybody afterwards.
    pub fn issue_locked(&self, amount: u64, locktime: u64, nonce: u8) -> String {
        let bank = self.bank();
        let lock = Condition { locktime: Some(locktime), ..Condition::to_key(bank.key()) };
        bank.issue_with(&[(amount, &lock.to_secret(&[nonce; 32]).unwrap())]).to_string()
    }

    /// Lets the first keyset expire, and archives it.
    pub fn archive(&self) {
        let mut bank = self.bank();
        (bank.now, bank.archived) = (LIFE + 2, 1);
        bank.rotate();
    }

    pub fn phone(self: &Rc<Self>) -> Phone {
        Phone { world: self.clone(), rows: Rc::default() }
    }

    /// A new wallet that has received so much.
    pub fn app(self: &Rc<Self>, amount: u64) -> App {
        let mut app = self.phone().create();
        assert_eq!(done(block_on(app.receive("funds", &self.issue(amount), None))), State::Received);
        app
    }
}

impl Phone {
    pub fn create(&self) -> App {
        block_on(App::create(Hosted::new(self.clone()), &options())).unwrap()
    }

    pub fn open(&self) -> App {
        block_on(App::open(Hosted::new(self.clone()), &options())).unwrap()
    }

    pub fn restore(&self, original: &mut App) -> App {
        let words = block_on(original.words()).unwrap().unwrap();
        block_on(App::restore(Hosted::new(self.clone()), &options(), &words)).unwrap()
    }

    /// A phone in that world with the same rows.
    pub fn copy_to(&self, world: &Rc<World>) -> Self {
        Self { world: world.clone(), rows: Rc::new(self.rows.borrow().clone().into()) }
    }
}

impl Host for Phone {
    async fn revision(&self) -> Result<Option<String>> {
        Ok(self.rows.borrow().get(REVISION).cloned())
    }

    async fn rows(&self) -> Result<Vec<(String, String)>> {
        Ok(self.rows.borrow().clone().into_iter().collect())
    }

    async fn write(&self, expected: Option<&str>, changes: &[(String, Option<String>)]) -> Result<bool> {
        let rows = &mut self.rows.borrow_mut();
        if rows.get(REVISION).map(String::as_str) != expected {
            return Ok(false);
        }
        for (key, value) in changes {
            match value {
                Some(value) => rows.insert(key.clone(), value.clone()),
                None => rows.remove(key),
            };
        }
        Ok(true)
    }

    async fn fetch(&self, url: &str, body: Option<&[u8]>, _: Duration) -> std::result::Result<Reply, String> {
        let (world, lost) = (&self.world, || "it was lost".to_owned());
        if url == PAYEE {
            world.posted.replace(body.unwrap().into());
            let status = world.payees_status.get().ok_or_else(lost)?;
            let body = world.payees_body.get().unwrap_or(r#"{"detail": "Token already spent"}"#);
            return Ok(Reply { status, body: body.into(), retry_after: None });
        }
        let path = url.strip_prefix(BANK).ok_or_else(lost)?.trim_end_matches("?bank");
        let line = world.line.get();
        if line == Line::Down || matches!(line, Line::LosesRequests(lost) if lost == path) {
            return Err(lost());
        }
        world.paths.borrow_mut().push(path.into());
        let (status, body) = http::serve(&mut world.bank(), path, body);
        if matches!(line, Line::LosesReplies(lost) if lost == path) {
            return Err(lost());
        }
        Ok(Reply { status, body, retry_after: None })
    }

    async fn sleep(&self, _: Duration) {}
}

#[track_caller]
pub fn done(outcome: Result<Outcome>) -> State {
    let outcome = outcome.unwrap();
    assert_eq!(outcome.status, Status::Done, "{outcome:?}");
    outcome.state
}

pub fn available(app: &mut App) -> u64 {
    block_on(app.balance()).unwrap().available
}

/// The kinds of its entries, oldest first.
pub fn history(app: &mut App) -> Vec<EntryKind> {
    block_on(app.history(1000, None)).unwrap().into_iter().rev().map(|entry| entry.kind).collect()
}
