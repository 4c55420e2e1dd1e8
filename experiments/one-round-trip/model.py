"""Visits every state of three sequencers, to check when a follower may call an entry committed.

Exits with 0 if the proposed rule holds, and each weaker one is refuted.
"""

import sys
from collections import deque
from collections.abc import Iterator
from itertools import permutations
from typing import NamedTuple

TERMS_MAX = 4
ENTRIES_MAX = 2

# The term of each entry. Equal terms at equal positions are the same entry.
Log = tuple[int, ...]


class Rule(NamedTuple):
    needs_own_sync: bool = True
    needs_leaders_sync: bool = True
    needs_current_term: bool = True
    # Whether "unspent" is read at the end of the leader's log, or only at the last commit that the leader knows of.
    reads_at_end: bool = True


class Node(NamedTuple):
    term: int = 0
    log: Log = ()
    synced: int = 0
    leads: bool = False
    # At a leader, what it knows to be committed. At a follower, how much of its log the leader has said it has synced.
    known: int = 0


class State(NamedTuple):
    nodes: tuple[Node, ...] = (Node(),) * 3
    # The longest log that any client has been told of, and the term in which it was.
    told: Log = ()
    told_in: int = 0

    def put(self, index: int, node: Node) -> "State":
        return self._replace(nodes=(*self.nodes[:index], node, *self.nodes[index + 1 :]))


def shared(one: Log, other: Log) -> int:
    """The length of what two logs have in common."""
    return next((at for at, (a, b) in enumerate(zip(one, other, strict=False)) if a != b), min(len(one), len(other)))


def tell(state: State, node: Node, length: int) -> State:
    return state._replace(told=node.log[:length], told_in=node.term) if length > len(state.told) else state


def steps_of_one(state: State, rule: Rule) -> Iterator[tuple[str, State]]:
    for i, node in enumerate(state.nodes):
        yield f"{i} syncs", state.put(i, node._replace(synced=len(node.log)))
        yield f"{i} loses power", state.put(i, Node(node.term, node.log[: node.synced], node.synced))
        if node.leads and len(node.log) < ENTRIES_MAX:
            yield f"{i} appends", state.put(i, node._replace(log=(*node.log, node.term)))
        if not node.leads:
            length = min(node.synced if rule.needs_own_sync else len(node.log), node.known)
            if length and (node.log[length - 1] == node.term or not rule.needs_current_term):
                yield f"{i} answers for {length}", tell(state, node, length)


def steps_of_two(state: State, rule: Rule) -> Iterator[tuple[str, State]]:
    for (i, one), (j, other) in permutations(enumerate(state.nodes), 2):
        term = max(one.term, other.term) + 1
        # A vote is synced after all that came before it.
        are_synced = all(node.synced == len(node.log) for node in (one, other))
        if term <= TERMS_MAX and are_synced and (one.log[-1:], len(one.log)) >= (other.log[-1:], len(other.log)):
            elected = state.put(i, Node(term, one.log, one.synced, leads=True))
            yield f"{j} elects {i}", elected.put(j, Node(term, other.log, other.synced))
        if not one.leads or other.term > one.term:
            continue
        for length in range(len(one.log) + 1):
            kept = shared(one.log[:length], other.log)
            log, synced = (other.log, other.synced) if kept == length else (one.log[:length], min(kept, other.synced))
            known = min(length, one.synced) if rule.needs_leaders_sync else length
            yield f"{i} sends {j} {length}", state.put(j, Node(one.term, log, synced, known=known))
        length = min(one.synced, other.synced, shared(one.log, other.log))
        if other.term == one.term and length > one.known and one.log[length - 1] == one.term:
            yield f"{i} commits {length}", tell(state.put(i, one._replace(known=length)), one, length)


def breach(state: State, rule: Rule) -> str | None:
    for node in (node for node in state.nodes if node.leads):
        if node.term >= state.told_in and shared(node.log, state.told) < len(state.told):
            return "a leader lacks a spend that a client was told of"
        # It answers a query once an entry of its term has committed, and a majority is still in that term.
        is_confirmed = node.known > 0 and sum(other.term <= node.term for other in state.nodes) >= 2
        if is_confirmed and (len(node.log) if rule.reads_at_end else node.known) < len(state.told):
            return "a coin reads unspent after a client was told that it is spent"
    return None


def search(rule: Rule) -> tuple[int, str | None]:
    """How many states it visited, and the shortest way to a breach if there is one."""
    ways = {State(): ""}
    waiting = deque(ways)
    while waiting:
        state = waiting.popleft()
        if found := breach(state, rule):
            return len(ways), f"{found}: {ways[state]}"
        for name, after in (*steps_of_one(state, rule), *steps_of_two(state, rule)):
            if after not in ways:
                ways[after] = f"{ways[state]}{name}; "
                waiting.append(after)
    return len(ways), None


def main() -> int:
    rules = {"the rule": Rule()} | {f"without {name}": Rule(**{name: False}) for name in Rule._fields}
    is_as_expected = True
    for name, rule in rules.items():
        count, found = search(rule)
        print(f"{name}, {count:,} states: {found or 'holds'}", flush=True)
        is_as_expected &= (found is None) == (rule == Rule())
    return int(not is_as_expected)


if __name__ == "__main__":
    sys.exit(main())
