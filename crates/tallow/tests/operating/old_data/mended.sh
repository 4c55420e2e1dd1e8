#!/usr/bin/env bash
# Has release 0.6.0 write a bank for `recovered.rs`. Usage: mended.sh TALLOW FIRST-PORT ARCHIVE
#
# The bank has a fee and three ranges. It lost its logs and the middle range, and retries of its melts wrote fillers. Then it went
# back to a backup, melted a coin that the lost history had swapped, and pooled that history, so its log has a raise of the books.
# The files for the test are as in `recovered.sh`.
set -euo pipefail
tallow=$1 port=$2 archive=$(realpath "$3") scratch=$(mktemp -d)
cd "$scratch"
launch() {
    rm -f cluster.json
    "$tallow" dev --dir . --signer-threads 1 --gateway-threads 1 "$@" &
    dev=$!
}
start() { launch "$@" && until [ -e cluster.json ]; do sleep 0.1; done; }
stop() { "$tallow" audit >/dev/null && kill "$dev" && wait "$dev"; }
call() { curl -sS --retry 20 --retry-all-errors --retry-delay 1 "http://127.0.0.1:$port/v1/$1" "${@:2}"; }
new_coins() {
    rm -rf treasury/issued
    "$tallow" issue 127 >/dev/null
    cat treasury/issued/*.json
}
# Prints a request that spends the coin of 64 in $1, for outputs of the amounts $2. Any point will do as a blinded message.
request() {
    python3 -c '
import json, sys
*small, coin = sorted(json.loads(sys.argv[1])["coins"], key=lambda coin: coin["amount"])
outputs = [{"amount": amount, "id": it["id"], "B_": it["C"]} for amount, it in zip(json.loads(sys.argv[2]), small)]
print(json.dumps({"inputs": [coin], "outputs": outputs} | json.loads(sys.argv[3])))' "$@"
}
melt() {
    quote=$(call melt/quote/treasury -d '{"amount": 31, "unit": "sat", "request": "account"}' | grep -o '"quote":"[^"]*"')
    request "$1" "[1]" "{$quote}"
}
# Sends a request, and notes it if it clears.
send() {
    answer=$(call "$1" -d "$2")
    [[ $answer == *'"code"'* ]] || echo "{\"path\": \"/v1/$1\", \"request\": $2, \"answer\": $answer}" >>calls.jsonl
}

start --port "$port" --epoch 100y --fee-ppk 1000 --stores 3
for _ in {1..12}; do melt "$(new_coins)"; done >melts
stop
cp -a data before
start
while read -r body; do call melt/treasury -d "$body" >/dev/null; done <melts
stop
rm -r data/*-sequencer data/*-store-2
cp -a before/*-store-2 data/
launch && sleep 3
"$tallow" recover --accept-loss 1000 --last-payout 12
while read -r body; do send melt/treasury "$body"; done <melts
coins=$(new_coins)
stop

cp -a data backup
start
send swap "$(request "$coins" "[1, 2, 4, 8, 16, 32]" "{}")"
send melt/treasury "$(melt "$(new_coins)")"
stop
mv data lost && mv backup data && rm -f {admin,treasury}/seen.json
start
call melt/treasury -d "$(melt "$(python3 -c '
import json, sys
*small, _ = sorted(json.loads(sys.argv[1])["coins"], key=lambda coin: coin["amount"])
print(json.dumps({"coins": small + [max(json.loads(sys.argv[2])["coins"], key=lambda coin: coin["amount"])]}))' "$(new_coins)" "$coins")")"
"$tallow" recover --accept-loss 64 --last-payout 13 --store-backup lost/a-store --store-backup lost/a-store-2 --store-backup lost/a-store-3
"$tallow" status --wait 1min
"$tallow" treasury payouts --after 0 >feed.jsonl
"$tallow" audit --json >audit.json
stop
tar -czSf "$archive" --owner=0 --group=0 bank.toml vault admin treasury machines data ./*.jsonl audit.json
rm -rf "$scratch"
