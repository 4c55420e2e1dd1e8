# pocket-10, pocket-15, pocket-16, pocket-18, pocket-23, pocket-38: money was reported twice, or never

A tester of the wallet (a model) found these. The tests are in `crates/tallow/tests/payments/repeats.rs`, each with its id.
pocket-15 shares its path with pocket-18, and has no test with a failing disk.

| Id | How it showed | Fix |
|---|---|---|
| pocket-16 | `withdraw` or `send` without `--order`, repeated after 4, paid twice. | The run resumes an unreported payment on the same terms. |
| pocket-10 | A token whose swap was lost gave 0 for its order, and 0 without one. | A record that has an order is news only to that order. |
| pocket-38 | `deposit --quote` reported the same money each time. | Later runs give 5. |
| pocket-15, pocket-18 | A failed disk or output gave 1 or 101, though the money went. | They give 4, and a remark that cannot be written is dropped. |
| pocket-23 | No command showed the refund quote of an interrupted withdrawal. | It is printed from the `withdrawn` event, by whichever command comes to it. |

Only `receive` kept a list of the orders that no run had reported. Now all these commands share that list. The first fix
for pocket-18 still gave 1 with `--json`, since it tried to print the status 4 on the output that had just failed.

## Cost

Such a payment has two more writes. After a kill between the report and its note, the next equal payment is taken for a
retry, and says so. `balance` counts as a report, or an interrupted withdrawal would swallow a deliberate one months
later. So a retry after `balance` pays again. Only an id can tell the two apart.

The quote is known only from the melt's answer. It is still never shown if the folder is lost before any answer comes.
