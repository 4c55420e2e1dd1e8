#!/usr/bin/env bash
# Writes deposits-0.2.0.tar.gz into the current folder. Usage: deposits-0.2.0.sh TALLOW-0.2.0 FIRST-PORT
#
# quotes.jsonl has four quotes. The first is paid by "a". An unknown loss is then accepted, which skips deposit numbers and
# payouts 1 and 2. The second is paid by "b", and "c" is booked for typo.txt, which is the third's request with a slip.
set -euo pipefail
tallow=$1 port=$2 archive=$PWD/deposits-0.2.0.tar.gz scratch=$(mktemp -d)
cd "$scratch"
start() {
    "$tallow" dev --dir . --port "$port" --epoch 100y --signer-threads 1 --gateway-threads 1 &
    dev=$!
}
await() { "$tallow" status --wait 1min >/dev/null; }
stop() { kill "$dev" && wait "$dev"; }
request() { sed -n "$1p" quotes.jsonl | python3 -c 'import json, sys; print(json.load(sys.stdin)["request"])'; }

start
until [ -e cluster.json ]; do sleep 0.1; done
for amount in 11 22 33 44; do
    curl -sSf "http://127.0.0.1:$port/v1/mint/quote/treasury" -d "{\"amount\": $amount, \"unit\": \"sat\"}" -w '\n'
done >quotes.jsonl
"$tallow" treasury deposit "$(request 1)" a
stop
cp -a data backup
start && await && "$tallow" issue 1 >/dev/null && await && stop
rm -r data && mv backup data
start && sleep 3
"$tallow" status >/dev/null || true
"$tallow" recover --accept-loss 5 --last-payout 2
"$tallow" treasury deposit "$(request 2)" b
request 3 | sed -E 's/^(deposit1-33-).(.{40})(.)/\1\2\3\3/' >typo.txt
"$tallow" treasury deposit "$(cat typo.txt)" c
await && stop
tar -czf "$archive" --owner=0 --group=0 bank.toml vault admin treasury machines data quotes.jsonl typo.txt
rm -rf "$scratch"
