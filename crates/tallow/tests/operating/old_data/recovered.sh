#!/usr/bin/env bash
# Has a released `tallow` write a bank for `recovered.rs`. Usage: recovered.sh TALLOW FIRST-PORT ARCHIVE
#
# The bank has a fee and an archive. It lost every disk and was restored from the archive, so mints are held. Before and after
# that it cleared a swap and a melt with change. calls.jsonl has each with its answer; feed.jsonl and audit.json have what the
# release last said.
set -euo pipefail
tallow=$1 port=$2 archive=$(realpath "$3") scratch=$(mktemp -d)
cd "$scratch"
mkdir archive
start() {
    "$tallow" dev --dir . --signer-threads 1 --gateway-threads 1 "$@" &
    dev=$!
}
stop() { sleep 2 && "$tallow" verify-archive && kill "$dev" && wait "$dev"; }
call() { curl -sS --fail-with-body --retry 5 "http://127.0.0.1:$port/v1/$1" "${@:2}"; }
# Spends a new coin of 64 at the path $1, for outputs of the amounts $2. Any point will do as a blinded message.
spend() {
    rm -rf treasury/issued
    "$tallow" issue 127 >/dev/null
    body=$(python3 -c '
import json, sys
*small, coin = sorted(json.load(sys.stdin)["coins"], key=lambda coin: coin["amount"])
outputs = [{"amount": amount, "id": it["id"], "B_": it["C"]} for amount, it in zip(json.loads(sys.argv[1]), small)]
print(json.dumps({"inputs": [coin], "outputs": outputs} | json.loads(sys.argv[2])))' "$2" "$3" <treasury/issued/*.json)
    answer=$(call "$1" -d "$body")
    echo "{\"path\": \"/v1/$1\", \"request\": $body, \"answer\": $answer}" >>calls.jsonl
}
trade() {
    spend swap "[1, 2, 4, 8, 16, 32]" "{}"
    quote=$(call melt/quote/treasury -d "{\"amount\": $1, \"unit\": \"sat\", \"request\": \"account $1\"}" | grep -o '"quote":"[^"]*"')
    spend melt/treasury "[1, 1, 1, 1, 1, 1]" "{$quote}"
}

start --port "$port" --epoch 100y --fee-ppk 1000 --archive "file://$scratch/archive"
until [ -e cluster.json ]; do sleep 0.1; done
trade 10 && stop
rm -r data
start && sleep 3
"$tallow" recover --accept-loss 8 --last-payout 1
trade 20
"$tallow" treasury payouts --after 0 >feed.jsonl
"$tallow" audit --json >audit.json
stop
sed -i "s|$scratch|/FOLDER|" bank.toml
tar -czf "$archive" --owner=0 --group=0 bank.toml vault admin treasury machines data archive ./*.jsonl audit.json
rm -rf "$scratch"
