# The speed of 0.7.0

We timed commit `91898059`, called 0.7.0 here, against release 0.6.0, which is `f9ea6dea`. Later commits were not timed.

**Status queries are 1.3 times as fast, and payments are no faster.** For every shape of payment the ranges overlap. The new medians are 0% to 9% lower, and wallet-shaped payments are the 9%.
One commit's runs differ by up to a quarter, so three rounds can neither show nor rule out a cost of that size.

| Median (range) of three | Ceiling of 0.6.0, thousands a second | Of 0.7.0 | CPU of 0.6.0, µs each | Of 0.7.0 |
|---|--:|--:|--:|--:|
| One-coin | 87.0 (82.4–88.6) | 86.9 (80.3–94.2) | 89.1 (86.3–90.5) | 87.7 (83.0–95.6) |
| Wallet-shaped | 28.4 (22.8–29.2) | 25.8 (22.8–27.8) | 274.0 (269.1–345.4) | 304.3 (283.2–337.5) |
| Invoices | 21.4 (19.4–21.6) | 20.4 (19.8–22.1) | 363.4 (358.8–388.0) | 374.0 (351.8–383.5) |
| Uneven | 18.9 (16.8–19.3) | 18.4 (17.9–18.6) | 413.1 (404.3–452.1) | 422.4 (418.0–432.3) |
| Status of five coins | 131.0 (121.3–134.2) | 171.1 (164.6–185.6) | 46.5 (46.1–49.8) | 44.3 (41.7–46.4) |

A status query costs about as much CPU as before. The gain comes mostly from using more of the 8 cores: the rate times the CPU is about 7.6 cores, against 6.1.

A quiet bank, at 100 one-coin payments a second, has a median wait of 2.2 (2.2–2.3) ms, against 2.1 (2.1–2.3) in 0.6.0.

## One gateway thread or two

On 8 cores, each gateway now has two threads by default, where it had one. We timed wallet-shaped payments both ways.

| Median (range) of three | 0.6.0 | 0.7.0, two threads | 0.7.0, one thread |
|---|--:|--:|--:|
| Ceiling, thousands a second | 28.4 (22.8–29.2) | 25.8 (22.8–27.8) | 25.3 (23.2–29.3) |
| CPU at the ceiling, µs a payment | 274.0 (269.1–345.4) | 304.3 (283.2–337.5) | 305.2 (268.8–331.7) |
| Gateways at the ceiling, % of the curve's CPU | 17.1 (16.7–18.2) | 19.3 (18.2–19.4) | 16.8 (16.4–17.6) |
| Median wait at 17,000 a second, ms | 14.7 (14.4–17.0) | 13.3 (11.5–15.8) | 16.3 (14.7–16.5) |
| p99 at that rate, ms | 35.1 (32.0–38.9) | 25.6 (25.0–35.6) | 30.2 (30.2–33.0) |
| CPU at that rate, µs a payment | 401.6 (395.0–405.7) | 394.2 (382.6–395.0) | 394.2 (388.0–396.3) |

**The ceilings show no difference.** A busy host slows all roles together, so a role's CPU is steadier as a share of the same run's *curve* CPU, which is that of the signers' computing threads.
By that measure the second thread costs about 2% of all CPU at the ceiling. At the fixed rate, the median waits are lowest with two threads, but the ranges overlap. Status queries were not timed with one thread.

The gateways' share is also higher than in 0.6.0 for the other shapes:

| Gateways, % of the curve's CPU | 0.6.0 | 0.7.0 |
|---|--:|--:|
| One-coin | 62.1 (62.1–63.2) | 69.5 (68.0–71.6) |
| Invoices | 18.9 (18.6–20.1) | 21.7 (20.6–21.7) |
| Uneven | 15.5 (15.1–15.7) | 17.4 (17.3–17.5) |

## Method

The machine was a 32-core AMD EPYC virtual machine (without AVX-512 IFMA) with 128 GiB, Linux 6.18, ext4 and Rust 1.95.0. It ran nothing else, but its host had other tenants.
Each run had a new bank with a file archive on 8 cores, and the generator on the other 24, over loopback. The commits took turns, and 0.7.0 made the load for both.

A ceiling is the mean of the payments that cleared in each second of a 6 s overload, without the first and last seconds. The backlog that drains afterwards is not counted, so a gateway gains nothing by holding
excess requests, as 0.7.0 does, where 0.6.0 refuses them. Status queries are not counted directly: the generator sends 100 with each payment, and their rate is 100 times that of the payments that cleared.
The fixed rate is 75% of the first ceiling of 0.6.0. That was its worst, so the rate is only 60% of its median ceiling, and 66% of that of 0.7.0.

```sh
git worktree add --detach ../start f9ea6dea
git worktree add --detach ../candidate 91898059
for side in start candidate; do (cd ../$side && cargo build --release -p tallow); done
run() {
  python3 ../candidate/bench/capacity.py "x=target/release/tallow --archive=file://{dir} $1" \
    --generator ../candidate/target/release/tallow --rounds 1 --seconds 6 --scratch . --traffic "${@:2}"
}
for round in 1 2 3; do
  for side in start candidate; do
    cd ../$side
    run "" "--shape wallet" --first-rate 36000
    [ $side = candidate ] && run --gateway-threads=1 "--shape wallet" --first-rate 36000
    run "" "--shape one-coin" --first-rate 125000
    run "" "--shape invoice" --first-rate 28000
    run "" "--shape uneven" --first-rate 36000
    run "" "--shape wallet --polls 100" --first-rate 220000
    run "" "--shape wallet" --rate 17000
    run "" "--shape one-coin" --rate 100 --seconds 4
    [ $side = candidate ] && run --gateway-threads=1 "--shape wallet" --rate 17000
  done
done
```

## Every run

CPU is in µs for each payment or status query, in all and by role. At a ceiling the bank is overloaded, so the waits measure the queue. The median is always that of payments.
No run failed, and the generator's busiest thread used at most 59% of a core. The machine's processors waited 3.0 s in all for the host's in the first round of 0.6.0, and at most 1.4 s in any other.

| Traffic | Release | Round | Thousands a second | Median, ms | p99, ms | CPU | Curve | Signer | Gateway | Store | Sequencer |
|---|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| Wallet-shaped | 0.6.0 | 1 | 22.8 | 1,769.5 | 3,555.3 | 345.4 | 224.9 | 23.6 | 40.9 | 30.7 | 25.4 |
| | | 2 | 28.4 | 831.5 | 1,613.8 | 274.0 | 185.9 | 18.1 | 31.8 | 21.6 | 16.6 |
| | | 3 | 29.2 | 725.0 | 1,736.7 | 269.1 | 183.2 | 17.1 | 30.6 | 21.9 | 16.3 |
| | 0.7.0 | 1 | 22.8 | 1,843.2 | 2,998.3 | 337.5 | 228.9 | 23.1 | 41.6 | 24.1 | 19.8 |
| | | 2 | 25.8 | 1,286.1 | 2,375.7 | 304.3 | 202.4 | 21.8 | 39.3 | 22.3 | 18.5 |
| | | 3 | 27.8 | 929.8 | 1,720.3 | 283.2 | 188.1 | 20.7 | 36.3 | 21.1 | 17.0 |
| | 0.7.0, one thread | 1 | 25.3 | 1,261.6 | 2,637.8 | 305.2 | 207.9 | 20.0 | 34.9 | 23.7 | 18.8 |
| | | 2 | 23.2 | 1,671.2 | 3,375.1 | 331.7 | 222.5 | 22.7 | 39.1 | 25.9 | 21.5 |
| | | 3 | 29.3 | 741.4 | 1,458.2 | 268.8 | 184.4 | 18.2 | 30.2 | 20.1 | 15.9 |
| One-coin | 0.6.0 | 1 | 82.4 | 1,613.8 | 3,194.9 | 90.5 | 44.6 | 6.6 | 28.2 | 5.3 | 5.8 |
| | | 2 | 88.6 | 1,376.3 | 2,244.6 | 86.3 | 42.8 | 6.0 | 26.6 | 5.4 | 5.5 |
| | | 3 | 87.0 | 1,318.9 | 2,392.1 | 89.1 | 44.3 | 6.3 | 27.5 | 5.4 | 5.6 |
| | 0.7.0 | 1 | 80.3 | 1,720.3 | 2,785.3 | 95.6 | 46.3 | 7.2 | 31.5 | 5.3 | 5.3 |
| | | 2 | 86.9 | 1,327.1 | 2,342.9 | 87.7 | 40.9 | 6.9 | 29.3 | 5.6 | 5.1 |
| | | 3 | 94.2 | 827.4 | 1,802.2 | 83.0 | 39.3 | 6.5 | 27.3 | 5.3 | 4.7 |
| Invoices | 0.6.0 | 1 | 19.4 | 1,409.0 | 2,932.7 | 388.0 | 230.1 | 38.5 | 46.3 | 41.7 | 31.5 |
| | | 2 | 21.6 | 1,081.3 | 2,031.6 | 358.8 | 219.0 | 34.6 | 40.8 | 35.8 | 28.6 |
| | | 3 | 21.4 | 966.7 | 1,876.0 | 363.4 | 219.5 | 35.2 | 41.4 | 36.7 | 30.6 |
| | 0.7.0 | 1 | 19.8 | 1,245.2 | 2,572.3 | 383.5 | 228.1 | 40.2 | 49.5 | 35.8 | 29.9 |
| | | 2 | 20.4 | 1,089.5 | 2,277.4 | 374.0 | 221.2 | 38.9 | 48.1 | 36.6 | 29.2 |
| | | 3 | 22.1 | 839.7 | 1,605.6 | 351.8 | 210.7 | 36.1 | 43.5 | 33.5 | 28.0 |
| Uneven | 0.6.0 | 1 | 16.8 | 3,375.1 | 6,160.4 | 452.1 | 302.1 | 33.5 | 46.7 | 37.7 | 32.1 |
| | | 2 | 19.3 | 2,670.6 | 5,144.6 | 404.3 | 271.2 | 30.1 | 42.7 | 31.9 | 28.5 |
| | | 3 | 18.9 | 2,834.4 | 5,242.9 | 413.1 | 278.8 | 30.6 | 42.0 | 32.5 | 29.1 |
| | 0.7.0 | 1 | 18.4 | 3,063.8 | 5,537.8 | 418.0 | 277.8 | 33.4 | 48.5 | 31.0 | 27.2 |
| | | 2 | 17.9 | 3,031.0 | 5,701.6 | 432.3 | 288.1 | 34.4 | 49.9 | 31.9 | 28.0 |
| | | 3 | 18.6 | 2,867.2 | 5,931.0 | 422.4 | 282.2 | 32.8 | 49.0 | 31.5 | 27.0 |
| Status of five coins | 0.6.0 | 1 | 131.0 | 1,835.0 | 4,456.4 | 46.5 | 5.4 | 8.7 | 22.5 | 3.5 | 6.3 |
| | | 2 | 121.3 | 2,129.9 | 4,816.9 | 49.8 | 5.5 | 9.0 | 24.8 | 3.7 | 6.8 |
| | | 3 | 134.2 | 2,015.2 | 4,587.5 | 46.1 | 5.6 | 8.4 | 22.4 | 3.5 | 6.2 |
| | 0.7.0 | 1 | 171.1 | 749.6 | 1,753.1 | 44.3 | 4.9 | 6.8 | 27.0 | 2.9 | 2.7 |
| | | 2 | 164.6 | 823.3 | 1,957.9 | 46.4 | 5.0 | 7.0 | 28.6 | 3.0 | 2.8 |
| | | 3 | 185.6 | 473.1 | 1,474.6 | 41.7 | 4.4 | 6.3 | 25.6 | 2.8 | 2.5 |
| Fixed rate | 0.6.0 | 1 | 17.0 | 17.0 | 38.9 | 395.0 | 241.5 | 33.4 | 44.0 | 27.1 | 49.1 |
| | | 2 | 17.0 | 14.7 | 32.0 | 405.7 | 236.3 | 36.8 | 46.7 | 29.7 | 56.2 |
| | | 3 | 17.0 | 14.4 | 35.1 | 401.6 | 237.0 | 35.2 | 44.7 | 29.1 | 55.6 |
| | 0.7.0 | 1 | 17.1 | 15.8 | 35.6 | 394.2 | 229.1 | 39.3 | 52.6 | 28.6 | 44.6 |
| | | 2 | 17.1 | 11.5 | 25.0 | 382.6 | 209.3 | 40.8 | 53.7 | 26.8 | 52.0 |
| | | 3 | 16.9 | 13.3 | 25.6 | 395.0 | 216.9 | 42.1 | 55.6 | 28.7 | 51.6 |
| | 0.7.0, one thread | 1 | 16.9 | 16.3 | 33.0 | 388.0 | 245.0 | 32.3 | 40.6 | 27.1 | 43.0 |
| | | 2 | 17.0 | 16.5 | 30.2 | 394.2 | 242.0 | 35.2 | 44.1 | 29.0 | 44.0 |
| | | 3 | 17.0 | 14.7 | 30.2 | 396.3 | 235.4 | 36.9 | 44.4 | 29.8 | 49.9 |
| Quiet | 0.6.0 | 1 | 0.1 | 2.3 | 3.4 | 4,415.5 | 7.6 | 956.8 | 407.6 | 887.7 | 2,155.8 |
| | | 2 | 0.1 | 2.1 | 3.3 | 4,088.7 | 27.0 | 899.2 | 389.6 | 812.4 | 1,960.6 |
| | | 3 | 0.1 | 2.1 | 3.9 | 3,997.4 | 17.5 | 860.5 | 358.8 | 794.5 | 1,966.1 |
| | 0.7.0 | 1 | 0.1 | 2.2 | 3.3 | 4,407.4 | 23.3 | 991.2 | 462.4 | 864.7 | 2,065.8 |
| | | 2 | 0.1 | 2.3 | 3.3 | 4,509.6 | 36.6 | 1,012.9 | 475.6 | 867.7 | 2,116.7 |
| | | 3 | 0.1 | 2.2 | 3.2 | 4,228.2 | 4.2 | 998.2 | 432.9 | 813.8 | 1,979.0 |
