//! Every message between nodes, with the roles that may send and receive it.

pub mod archive;
pub mod claim;
pub mod copy;
pub mod encoded;
pub mod feed;
pub mod healing;
pub mod local_follower;
pub mod operation;
pub mod payouts;
pub mod peer;
mod powers;
pub mod read;
pub mod recover;
pub mod relay;
pub mod sequencer_admin;
pub mod store_admin;
pub mod view;
pub mod watch;

use crate::Role;
use borsh::{BorshDeserialize, BorshSerialize};

/// The version of the encoding. Nodes of different versions refuse each other.
pub const VERSION: u16 = 8;

/// The longest encoded message of a gateway, and the bound for any that is filled with clients' input or with records.
pub const BYTES_MAX: usize = 16 << 20;

/// The longest encoded message that a node in this role may send.
///
/// The view, the catalogue and the ledger grow with a bank's age, and a node that could not send them would stop it for
/// good. So only a gateway, which faces the public and sends none of them, is held to less than a frame can say.
pub fn bytes_max(from: Role) -> usize {
    if from == Role::Gateway { BYTES_MAX } else { u32::MAX as usize }
}

macro_rules! messages {
    ($($tag:literal $name:ident($body:ty): $($from:ident)|+ => $($to:ident)|+;)*) => {
        /// A message between nodes. Its encoding is Borsh.
        #[derive(Clone, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
        #[borsh(use_discriminant = true)]
        #[repr(u8)]
        pub enum Message {
            $(
                #[doc = concat!("From ", stringify!($($from)|+), " to ", stringify!($($to)|+), ".")]
                $name($body) = $tag,
            )*
        }

        impl Message {
            /// Whether a node in the role `from` may send this to one in the role `to`. Drivers drop all else.
            pub fn is_allowed(&self, from: Role, to: Role) -> bool {
                if from.is_command() && from < self.least_role() {
                    return false;
                }
                // The table says `Admin` for every command.
                let [from, to] = [from, to].map(|role| if role.is_command() { Role::Admin } else { role });
                match self {
                    // A gateway faces the public, so it must not be able to stop the bank by making up a commit.
                    Self::ViewQuery(query) if from == Role::Gateway && query.seen != view::Seen::default() => false,
                    // The sums of deposits are all that an operator asks of a signer this way.
                    Self::Requests(requests) if from == Role::Admin && !requests.asks_only_sums() => false,
                    $(Self::$name(_) => matches!(from, $(Role::$from)|+) && matches!(to, $(Role::$to)|+),)*
                }
            }
        }

        $(impl From<$body> for Message {
            fn from(body: $body) -> Self {
                Self::$name(body)
            }
        })*
    };
}

impl Message {
    /// All that a driver delivers of this message if its sender only [may testify](crate::may_testify).
    pub fn testimony(self) -> Option<Self> {
        if let Self::ViewQuery(query) = self { Some(Self::Testimony(query.seen)) } else { None }
    }
}

messages! {
    1 Requests(operation::Requests): Gateway | Admin => Signer;
    2 Replies(operation::Replies): Signer => Gateway | Admin;
    3 Ping(operation::Ping): Gateway | Admin => Signer;
    4 Pong(operation::Pong): Signer => Gateway | Admin;
    8 Watch(watch::Watch): Gateway => Signer;
    9 Hint(watch::Hint): Signer => Gateway;

    10 ViewQuery(view::ViewQuery): Gateway | Signer | Store | Admin => Sequencer;
    11 ViewReply(view::ViewReply): Sequencer => Gateway | Signer | Store | Admin;
    12 Claims(claim::Claims): Signer => Sequencer;
    13 Verdicts(claim::Verdicts): Sequencer => Signer;
    14 ReadIndex(claim::ReadIndex): Signer => Sequencer;
    15 ReadIndexReply(claim::ReadIndexReply): Sequencer => Signer;
    16 Hello(Box<peer::Hello>): Sequencer => Sequencer;
    17 Raft(peer::Raft): Sequencer => Sequencer;
    18 Introduction(view::Introduction): Sequencer => Signer | Store;
    19 Testimony(view::Seen): Signer | Store => Sequencer;
    20 Follow(feed::Follow): Store => Sequencer;
    21 Span(feed::Span): Sequencer => Store;
    22 Trimmed(feed::Trimmed): Sequencer => Store;
    23 Progress(feed::Progress): Store => Sequencer;
    24 Order(sequencer_admin::Order): Admin => Sequencer;
    25 OrderReply(sequencer_admin::OrderReply): Sequencer => Admin;
    26 Relay(relay::Relay): Signer | Sequencer => Sequencer;
    27 Relayed(relay::Relayed): Sequencer => Sequencer | Signer;
    29 Unfollow(feed::Unfollow): Store => Sequencer;
    45 Heartbeat(healing::Heartbeat): Store => Sequencer;

    70 PayoutsQuery(payouts::PayoutsQuery): Signer => Sequencer;
    71 PayoutsReply(payouts::PayoutsReply): Sequencer => Signer;

    80 ArchiveQuery(archive::ArchiveQuery): Signer => Sequencer;
    81 ArchiveReply(archive::ArchiveReply): Sequencer => Signer;

    30 Read(read::Read): Signer => Store;
    31 ReadReply(read::ReadReply): Store => Signer;
    32 Fetch(copy::Fetch): Store => Store;
    33 FetchReply(copy::FetchReply): Store => Store;
    34 Bookmark(copy::Bookmark): Store => Store;
    35 Descent(copy::Descent): Store => Store;
    36 DescentReply(copy::DescentReply): Store => Store;
    40 StoreQuery(store_admin::StoreQuery): Signer | Store | Admin => Store;
    41 StoreStatus(store_admin::StoreStatus): Store => Signer | Store | Admin;
    42 Recount(store_admin::Recount): Store | Admin => Store;
    43 RecountReply(store_admin::RecountReply): Store => Store | Admin;

    50 Inspect(recover::Inspect): Admin => Sequencer | Store | Signer;
    51 Inspected(recover::Inspected): Sequencer | Store | Signer => Admin;
    52 Backfill(recover::Backfill): Admin => Sequencer | Store;
    53 FetchMergeJob(recover::FetchMergeJob): Store => Admin | Sequencer;
    54 Delivery(recover::Delivery): Admin | Sequencer => Store;
    55 Seal(recover::Seal): Admin => Sequencer | Store;
    56 Find(recover::Find): Admin => Store;
    57 Found(recover::Found): Store => Admin;
    58 Unpooled(recover::Unpooled): Sequencer | Store => Sequencer;
    59 Count(recover::Count): Admin => Store;
    60 Counted(recover::Counted): Store => Admin;
}
