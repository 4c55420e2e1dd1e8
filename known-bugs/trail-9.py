"""The fees of a pooled history hide a coin that was honoured twice."""

import time

from relic import CONTROL, Bank, main, say


def scenario():
    bank = Bank(settings="fee_ppk = 1000").create()

    def swap(coins, amounts):
        request = {"inputs": coins, "outputs": bank.outputs(amounts)}
        return bank.coins_of(request, bank.ok("/v1/swap", request))

    coin, *others = swap([bank.note(256)], [64] + [2] * 96)
    time.sleep(0.5)
    bank.stop("c-")
    swap([coin], [32, 16, 8, 4, 2, 1])
    for other in [] if CONTROL else others[:63]:
        swap([other], [1])
    time.sleep(0.5)
    bank.stop("a-", "b-")
    bank.wipe("b-")
    bank.start("b-", "c-")
    bank.must("recover", "--accept-loss", 0)
    swap([coin], [32, 16, 8, 4, 2, 1])
    bank.start("a-")
    time.sleep(5)
    said = bank.must("recover", "--accept-loss", 0) + bank.run("audit", show=False)[1]
    say(said, bank.run("statement", time.strftime("%Y-%m-%d", time.gmtime()), show=False)[1])
    return "honoured twice" not in said


main(scenario)
