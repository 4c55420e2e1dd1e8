#!/usr/bin/env bash
# Has a released `tallow` write a bank for `old_vaults/upgraded.rs`. Usage: vault.sh TALLOW FIRST-PORT ARCHIVE
#
# The bank has a new seed and a new authority, has had a signer added and removed, and was killed. backups/ holds
# copies of its folders from the start, from after the second step of the rotation, and from while it had that signer.
set -euo pipefail
tallow=$1 port=$2 archive=$(realpath "$3") scratch=$(mktemp -d)
cd "$scratch"
"$tallow" dev --dir . --port "$port" --signer-threads 1 --gateway-threads 1 &
dev=$!
until [ -e cluster.json ]; do sleep 0.1; done
back_up() { mkdir -p "backups/$1" && cp -a bank.toml vault admin machines "backups/$1"; }

back_up first
"$tallow" rotate seed
"$tallow" rotate certificates
"$tallow" rotate certificates
back_up step-2
"$tallow" rotate certificates
cat >>bank.toml <<END
[[machine]]
name = "x"
zone = "a"
address = "127.0.0.1"
data = "../../data"
node = [{ role = "signer", port = $((port + 50)) }]
END
"$tallow" apply
back_up with-x
cp backups/first/bank.toml .
"$tallow" apply
"$tallow" issue 7 >token
sleep 2
kill -KILL $dev
sleep 1
python3 -c 'import json, shutil; [shutil.rmtree(n["memory_dir"]) for n in json.load(open("cluster.json"))["nodes"] if n["memory_dir"]]'
tar -czf "$archive" --owner=0 --group=0 bank.toml vault admin treasury machines data backups token
rm -rf "$scratch"
