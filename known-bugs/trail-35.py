"""Audits by an auditor make those of an operator end as unknown."""

from concurrent.futures import ThreadPoolExecutor

from coffer import CONTROL, Bank, main


def play():
    bank = Bank()
    bank.buy([8])
    with ThreadPoolExecutor(1 if CONTROL else 24) as pool:
        runs = list(pool.map(lambda _: bank.run("audit"), range(48)))
    failed = [it for it in runs if it[0] != 0]
    print(*failed[:1])
    return failed and f"{len(failed)} of {len(runs)} audits of a sound bank did not pass"


main(play)
