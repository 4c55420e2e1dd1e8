//! The requests that wait on a partition for an order to move on, or for a shop's next event.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Instant;
use tallow_wallet::{Error, Key, Shop, Wallet};

/// Looks at the shop, and returns whether it has replied. It must, if it is told that its time is up.
pub type Look = Box<dyn FnMut(&mut Shop, bool) -> Result<bool, Error> + Send>;

pub struct Watcher {
    pub shop: Arc<str>,
    /// Without one, any order of the shop's wakes it.
    pub key: Option<Key>,
    pub deadline: Instant,
    pub look: Look,
}

type Topic = (Arc<str>, Option<Key>);
/// A deadline, and a number that makes it unique.
type Place = (Instant, u64);

#[derive(Default)]
pub struct Watchers {
    by_deadline: BTreeMap<Place, Watcher>,
    by_topic: BTreeMap<Topic, BTreeSet<Place>>,
    count: u64,
}

impl Watchers {
    /// Lets a watcher look, and keeps it unless it has replied.
    pub fn offer(&mut self, wallet: &mut Wallet, mut watcher: Watcher) -> Result<(), Error> {
        let is_late = watcher.deadline <= Instant::now();
        if !wallet.peek(&watcher.shop, |shop| (watcher.look)(shop, is_late))? && !is_late {
            self.count += 1;
            let place = (watcher.deadline, self.count);
            self.by_topic.entry((watcher.shop.clone(), watcher.key)).or_default().insert(place);
            self.by_deadline.insert(place, watcher);
        }
        Ok(())
    }

    /// Lets those look whose orders have changed, or whose time is up.
    pub fn wake(&mut self, wallet: &mut Wallet, changes: Vec<(String, Key)>) -> Result<(), Error> {
        let mut due: BTreeSet<_> = self.by_deadline.range(..(Instant::now(), 0)).map(|(place, _)| *place).collect();
        for (shop, key) in changes {
            let shop = Arc::<str>::from(shop);
            due.extend(
                [Some(key), None].iter().filter_map(|key| self.by_topic.remove(&(shop.clone(), *key))).flatten(),
            );
        }
        for place in due {
            let watcher = self.by_deadline.remove(&place).expect("each is filed both ways");
            let topic = (watcher.shop.clone(), watcher.key);
            if self.by_topic.get_mut(&topic).is_some_and(|places| places.remove(&place) && places.is_empty()) {
                self.by_topic.remove(&topic);
            }
            self.offer(wallet, watcher)?;
        }
        Ok(())
    }

    pub fn next_deadline(&self) -> Option<Instant> {
        self.by_deadline.first_key_value().map(|((deadline, _), _)| *deadline)
    }
}
