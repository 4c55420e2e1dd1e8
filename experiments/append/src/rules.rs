//! The protocols that the model knows, each as a set of rules.

/// When a writer looks at an earlier object, to learn whether its own name had been taken and pruned.
#[derive(Clone, Copy, PartialEq)]
pub enum Look {
    After,
    /// At the same time as the create, which would save a round trip.
    Beside,
}

/// Which objects pruning keeps for ever.
#[derive(Clone, Copy, PartialEq)]
pub enum Keep {
    Nothing,
    /// The first object of each writer, which includes a recovery's closing object. Their successors are confirmed by a listing.
    Fences,
}

#[derive(Clone, Copy)]
pub struct Rules {
    pub look: Look,
    pub keep: Keep,
    /// Whether every create follows a look at the object before.
    pub looks_first: bool,
    /// How many of one writer's objects may be unconfirmed, and how many of their creates may be on their way.
    pub under_way: usize,
    pub creates: usize,
    pub counts_in_order: bool,
    /// How far back the look goes, and how many objects pruning removes side by side.
    pub looks_back: usize,
    pub prunes_together: usize,
    /// Whether the look also finds the object just before.
    pub checks_link: bool,
    /// Whether a writer that cannot look so far back finds the end of the log instead.
    pub lists_end: bool,
    /// How many links a writer checks when it has listed the log's end. If one is broken, it begins a new chain.
    pub links_checked: usize,
    /// Whether a writer removes its unconfirmed objects if they stand past a hole.
    pub withdraws: bool,
    /// Whether it withdraws nothing if pruning may have made the hole.
    pub spares_pruned: bool,
}

/// Release 0.7.0.
pub const BEFORE: Rules =
    Rules { looks_first: true, under_way: 1, looks_back: 1, prunes_together: 1, links_checked: 1, ..BUILT };

/// What the bank does, with a stride of 3 for its 8, and 2 writes under way for its 3.
pub const BUILT: Rules = Rules {
    look: Look::After,
    keep: Keep::Nothing,
    looks_first: false,
    under_way: 2,
    creates: 1,
    counts_in_order: true,
    looks_back: 3,
    prunes_together: 3,
    checks_link: true,
    lists_end: true,
    links_checked: 2,
    withdraws: false,
    spares_pruned: true,
};

/// What the bank did at first.
pub const WITHDRAWING: Rules = Rules { links_checked: 1, withdraws: true, ..BUILT };

/// One round trip.
pub const BESIDE: Rules = Rules { look: Look::Beside, looks_first: false, ..BEFORE };
pub const KEEP_FENCES: Rules = Rules { keep: Keep::Fences, ..BESIDE };
