# spec-7, spec-14, field-7, pocket-27, pocket-28, pocket-36, pocket-40: text that the wallet misread, or passed on raw

Testers of the wallet (models) found these.

| Id | How it showed | Cause and fix | Test |
|---|---|---|---|
| spec-7 | The memo `tea;=6*7;` ran in a spreadsheet that splits at semicolons. | Only a cell's start was guarded. Now every place is where a cell could begin. | `no_formula_follows_another_separator` |
| pocket-28 | Control characters reached the terminal in CSV, JSON and a payee's URL. | Only `quoted` knew them. All now share `steers_terminal`. | `a_cell_cannot_steer_a_terminal` |
| pocket-27 | A memo of 20 MB was kept, and a page of 5 MB printed. | Nothing bounded them. A memo has 4,096 bytes, and a parser's error 200 letters. | `a_request_with_a_huge_memo_is_neither_paid_nor_printed`, `a_huge_reply_is_not_repeated` |
| pocket-36 | A message of 1 MB held `receive` for over 20 s. | A line's spaces were trimmed for each `>`. Now they are trimmed once. | None of its own |
| field-7, spec-14 | A payment request in a link or a message was not found. | Only the whole text was parsed. Now it is searched. | `a_request_is_found_in_a_link_or_a_message` |
| pocket-40 | `--json history --csv` printed CSV. | Clap misses a conflict with an earlier global option. The command checks it. | `json_and_csv_exclude_each_other_in_either_order` |

The cost is that CSV no longer has a memo's control characters exactly. JSON does.
