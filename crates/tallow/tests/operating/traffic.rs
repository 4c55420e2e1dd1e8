//! `tallow load`'s real traffic, in each encoding, against real processes. The generator checks every answer.

use crate::bank::Bank;

#[test]
fn locks_sales_retries_and_rivals_keep_the_promises_alone_and_in_batches() {
    let bank = Bank::start(&[]);
    for traffic in
        ["--shape=locked --polls=1 --poll-extra=20", "--shape=peak --batch=16", "--shape=peak --batch=16 --binary"]
    {
        let command = format!(
            "load run --dir=. --rate=200 --duration=1s --arrivals=even --threads=2 --retries=0.3 --rivals=0.3 {traffic}"
        );
        let report = bank.run(&command.split(' ').collect::<Vec<_>>());
        let checked = report.lines().last().unwrap();
        let proofs: u32 = checked.split_whitespace().nth(1).unwrap().parse().unwrap();
        assert!(proofs >= 900 && checked.ends_with("no promise broken"), "{report}");
    }
}
