#!/usr/bin/env bash
# Writes treasury-0.4.0.tar.gz into the current folder. Usage: treasury-0.4.0.sh TALLOW-0.4.0 FIRST-PORT
#
# Payouts of 1, 2 and 4 are made, and the first is acknowledged. Of the two quotes in quotes.jsonl, both are paid and
# the first is cancelled. A restore then loses a payout of 8, and that loss is accepted, so mints are held and some
# payouts are doubtful. Payouts of 16 and 32 follow, and the feed is acknowledged through the first of those.
# melts.jsonl has each melt and its answer; feed.jsonl, doubtful.jsonl and audit.json have what the release last said.
set -euo pipefail
tallow=$1 port=$2 archive=$PWD/treasury-0.4.0.tar.gz scratch=$(mktemp -d)
cd "$scratch"
start() {
    "$tallow" dev --dir . --port "$port" --epoch 100y --signer-threads 1 --gateway-threads 1 &
    dev=$!
}
await() { "$tallow" status --wait 1min >/dev/null; }
stop() { kill "$dev" && wait "$dev"; }
post() { curl -sSf --retry 5 "http://127.0.0.1:$port/v1/$1" -d "$2" -w '\n'; }
field() { python3 -c 'import json, sys; print(json.load(sys.stdin)[sys.argv[1]])' "$1"; }
request() { sed -n "$1p" quotes.jsonl | field request; }
melt() {
    rm -rf treasury/issued
    "$tallow" issue "$1" >/dev/null
    quote=$(post melt/quote/treasury "{\"amount\": $1, \"unit\": \"sat\", \"request\": \"account $1\"}" | field quote)
    body=$(python3 -c 'import json, sys; print(json.dumps({"quote": sys.argv[1], "inputs": json.load(sys.stdin)["coins"]}))' \
        "$quote" <treasury/issued/*.json)
    answer=$(post melt/treasury "$body")
    echo "{\"request\": $body, \"answer\": $answer}" >>melts.jsonl
}

start
until [ -e cluster.json ]; do sleep 0.1; done
for amount in 1 2 4; do melt $amount; done
"$tallow" treasury acknowledge 1
for amount in 100 200; do post mint/quote/treasury "{\"amount\": $amount, \"unit\": \"sat\"}"; done >quotes.jsonl
"$tallow" treasury deposit "$(request 1)" a
"$tallow" treasury deposit "$(request 2)" b
"$tallow" treasury cancel "$(request 1)"
await && stop
cp -a data backup
start && await && melt 8 && await && stop
rm -r data && mv backup data
start && sleep 3
"$tallow" status >/dev/null || true
"$tallow" recover --accept-loss 8 --last-payout 4
for amount in 16 32; do melt $amount; done
"$tallow" treasury payouts --after 1 >feed.jsonl
"$tallow" treasury acknowledge "$(grep 'account 16' feed.jsonl | field number)"
"$tallow" treasury doubtful --after "$(tail -1 feed.jsonl | field number)" >doubtful.jsonl
"$tallow" audit --json >audit.json
stop
tar -czf "$archive" --owner=0 --group=0 bank.toml vault admin treasury machines data ./*.jsonl audit.json
rm -rf "$scratch"
