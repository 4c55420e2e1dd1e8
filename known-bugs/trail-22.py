"""One lost reply to a locked payment costs a Nutshell user that payment. Needs NUTSHELL, the path of its `cashu`."""

import json
import os
import re
import subprocess
from pathlib import Path

from pocket import CONTROL, Bank, Proxy, Wallet, call, judge, must, pack, unpack


def main():
    bank = Bank()
    proxy, shop = Proxy(bank), Wallet("shop", bank.url)

    def nutshell(home, *words, typed=""):
        Path(home).mkdir(exist_ok=True)
        done = subprocess.run(
            [os.environ["NUTSHELL"], "--yes", "--host", proxy.url, *map(str, words)],
            cwd=home,
            input=typed,
            text=True,
            timeout=80,
            env={"HOME": os.path.abspath(home), "MINT_URL": proxy.url},
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
        )
        print("$ cashu", words[0], "->", done.returncode, ascii(done.stdout[-150:]) * (words[0] != "info"))
        return done.stdout

    nutshell("ann", "receive", pack({**unpack(bank.issue(4096)), "m": proxy.url}))
    words = re.search(r"Mnemonic:\s*(?:- )?((?:[a-z]+ ){11}[a-z]+)", nutshell("ann", "info", "--mnemonic"))[1]
    lost = [True] * CONTROL

    def lose_one_reply(path, body):
        if path == "/v1/swap" and not lost:
            lost.append(call(bank.port, path, body))
            raise ConnectionResetError

    with proxy.hooked(lose_one_reply):
        sent = nutshell(
            "ann", "send", 1000, "--lock", "P2PK:" + json.loads(must(shop("keys", "--json", quiet=True)))["wallet"]
        )
    token = re.search(r"cashuB[\w=-]+", sent)
    if token:
        shop("receive", token[0])
    nutshell("again", "restore", typed=words + "\n")
    found = int(re.search(r"Balance: (\d+)", nutshell("again", "balance"))[1])
    return found + shop.balance()["available"] < 4096


judge(main)
