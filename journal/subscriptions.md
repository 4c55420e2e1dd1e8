# Telling subscribers of a spend

## The problem

A gateway cannot watch the log for a coin, since serials are filed under a key that only signers hold. So the first version polled: a
thousand coins to a query, at most 10,000 a second for each thread, each coin after a tenth of its age. A merchant's subscription is
usually some seconds old when the payment comes, and on an idle bank it heard up to 1.0 s late. The target is 100 ms, at a cost that
subscribers cannot turn into an overload. One client could also take all 50,000 of a thread's coins.

## Options

| Design | Cost | Verdict |
|---|---|---|
| Poll every 50 ms | 1 million look-ups a second for each full thread | Subscribers become the overload |
| Stores push | Subscribers' state in the role that is hardest to replace, and signers must still turn each Y into a key | No |
| A gateway notices the spends that it carries | Nothing | It sees one spend in as many as there are threads |
| Signers send every spent Y to every gateway | At peak, 250,000 a second into each thread | Grows with the bank times its gateways, and shows each gateway every payment |
| Gateways tell signers what they watch, and signers hint | One look-up in a tree for each coin spent, and none while nobody subscribes | Chosen |

Only the last was built; the others' costs are sums.

## How it works

Some signer finishes every spend, and every gateway thread already talks to every signer. A thread sends them eight bytes of each watched Y,
as numbered changes. A signer that sees a gap, as after a restart, asks for the whole list, and forgets a list that is not renewed.

A hint only makes the gateway ask for the coin's status, in the payment lane. Sending the fact itself would save a few milliseconds, but a
retry's witness may differ from the recorded one, and the rules for "spent" would then live in two places. As it is, a wrong or lost hint
cannot make a wrong notice. Polling stays for lost hints, and is how a spend is noticed whose payer hung up while it committed.

With the hint, a notice came 8 ms after the payer's answer at the 99th percentile, on a machine with a load average of 100.

## What a subscriber can cost

- New and hinted coins share one budget of 10,000 a second, in a queue that is fair between clients. Polls had another, [at first](#when-a-signer-comes-back).
- Signers hear of a coin only when it is first asked about, so subscribing and unsubscribing without pause stays within that budget.
- Anyone can find a point with the same eight bytes as a coin of their own, subscribe to it, and replay that coin's spend. So a coin whose
  hint proves false gets no more hints. Doing that to another's coin takes 2^64 hashes.
- When a thread is full, the largest holder loses a socket. A subscription cannot be ended by itself, since NUT-17 has no message for that.
- One subscriber's point off the curve would have a whole shared query refused, again and again. Points are checked at subscription.

## When a signer comes back

After a signer restarted, or woke having forgotten its lists, a quarter of notices took up to 1.8 s. Busy gateways found it within milliseconds and gave
it spends. The subscriber's gateway, being idle, pinged it once a second, and learnt that the list was missing only at the renewal after that.

- **Sending the list when the signer is next seen up** leaves the second between pings.
- **Polling every coin when a signer returns** takes 5 s on a full thread, and every thread would do it at once.
- **Chosen:** a gateway that watches coins sends a signer that is down an empty change every 25 ms. The signer answers the first with "missed", gets the
  list, and hints at those of its last 32,768 spent coins that are on it. That covers the spends that came first, whatever the order of events.

Polls and prompt queries had also come to have 10,000 a second each, and the test had been doubled to match. They share 10,000 again. Prompt ones may take
9,000 of that and never wait for polls, so a flood of subscriptions still leaves polls 1,000.
