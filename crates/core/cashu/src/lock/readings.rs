//! Finds SIG_ALL messages that two lists of outputs share.
//!
//! NUT-11 joins decimal amounts and hex points with nothing between them, so `1` and `024…` also read as `1024` and `…`. A
//! co-signer who picks its points can have one signature open both lists, and the bank cannot tell which was meant.

use super::Spend;

/// The search gives up after this many steps for each output. Random points need about one, or two at an amount of 1024.
const STEPS_PER_OUTPUT_MAX: usize = 8;
const POINT_DIGITS: usize = 66;

/// Whether the text of the outputs may also be that of others, which these inputs could pay for.
pub(super) fn has_another(spend: &Spend) -> bool {
    let text = String::from_iter(spend.outputs.iter().map(|output| format!("{}{}", output.amount, output.b)));
    // A melt's blanks may have any amounts. A swap's are powers of two, whose sum its inputs fix.
    let worth = |amount: u64| match spend.quote {
        Some(_) => Some(0),
        None => amount.is_power_of_two().then_some(u128::from(amount)),
    };
    let total: u128 = spend.outputs.iter().filter_map(|output| worth(output.amount)).sum();
    let (mut open, mut readings) = (vec![(&text[..], 0)], 0);
    for _ in 0..STEPS_PER_OUTPUT_MAX * (spend.outputs.len() + 1) {
        let Some((rest, sum)) = open.pop() else { return readings > 1 };
        readings += usize::from(rest.is_empty() && sum == total);
        open.extend(first_outputs(rest).filter_map(|(amount, rest)| Some((rest, sum + worth(amount)?))));
    }
    true
}

/// Each amount that an output at the start of this text could have, with the text after its point.
fn first_outputs(text: &str) -> impl Iterator<Item = (u64, &str)> {
    let digits_max = if text.starts_with('0') { 1 } else { text.len() };
    let amounts = (1..=digits_max).map_while(|digits| Some((text[..digits].parse().ok()?, &text[digits..])));
    let before_points = amounts.filter(|(_, rest)| rest.starts_with("02") || rest.starts_with("03"));
    before_points.filter_map(|(amount, rest)| Some((amount, rest.get(POINT_DIGITS..)?)))
}
