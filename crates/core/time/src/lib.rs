//! Times and durations as people type and read them. Nothing here reads a clock.

use jiff::{Timestamp, civil::DateTime, tz::Offset};
use std::time::{Duration, SystemTime};

/// Reads a duration such as `50ms`, `1.5h`, `1h 30min` or `90days`.
///
/// jiff's spans are no use here: their months and years depend on a date, and a bank's settings must not.
pub fn parse_duration(text: &str) -> Result<Duration, String> {
    let (mut rest, mut total) = (text.trim(), Duration::ZERO);
    if rest == "0" {
        return Ok(total);
    }
    loop {
        let (number, after) = rest.split_at(rest.find(char::is_alphabetic).unwrap_or(rest.len()));
        let (name, after) = after.split_at(after.find(|it: char| !it.is_alphabetic()).unwrap_or(after.len()));
        let unit = unit(name).ok_or("each number needs a unit, such as ms, s, min, h or days")?;
        let term = times(number.trim(), unit).and_then(|term| total.checked_add(term));
        total = term.ok_or_else(|| format!("{:?} is not a number, or is too large", number.trim()))?;
        rest = after.trim_start();
        if rest.is_empty() {
            return Ok(total);
        }
    }
}

fn unit(name: &str) -> Option<Duration> {
    const DAY: Duration = Duration::from_hours(24);
    Some(match name {
        "ns" | "nsec" | "nanos" => Duration::from_nanos(1),
        "us" | "µs" | "usec" => Duration::from_micros(1),
        "ms" | "msec" | "millis" => Duration::from_millis(1),
        "s" | "sec" | "secs" | "second" | "seconds" => Duration::from_secs(1),
        "m" | "min" | "mins" | "minute" | "minutes" => Duration::from_mins(1),
        "h" | "hr" | "hrs" | "hour" | "hours" => Duration::from_hours(1),
        "d" | "day" | "days" => DAY,
        "w" | "wk" | "wks" | "week" | "weeks" => DAY * 7,
        "M" | "month" | "months" => DAY * 3_044 / 100,
        "y" | "yr" | "yrs" | "year" | "years" => DAY * 36_525 / 100,
        _ => return None,
    })
}

/// `unit` times a decimal number, to the nanosecond below.
fn times(number: &str, unit: Duration) -> Option<Duration> {
    let (whole, fraction) = number.split_once('.').unwrap_or((number, ""));
    let digits = [whole, fraction].concat();
    let digits: u128 = digits.parse().ok().filter(|_| !digits.starts_with('+'))?;
    let nanos = digits.checked_mul(unit.as_nanos())? / 10u128.checked_pow(fraction.len().try_into().ok()?)?;
    (nanos <= Duration::MAX.as_nanos()).then(|| Duration::from_nanos_u128(nanos))
}

/// Reads a time such as `2027-01-05T14:30:00Z`, as seconds since 1970. One with no offset is in UTC.
pub fn parse(text: &str) -> Result<u64, String> {
    let time = text.parse::<Timestamp>().or_else(|_| Offset::UTC.to_timestamp(text.parse::<DateTime>()?));
    let seconds = time.map_err(|error| error.to_string())?.as_second();
    seconds.try_into().map_err(|_| "it is before 1970".into())
}

/// Prints seconds since 1970 as `2027-01-05T14:30:00Z`, or gives `None` past the last days of the year 9999.
pub fn format(seconds: u64) -> Option<String> {
    Some(Timestamp::from_second(seconds.try_into().ok()?).ok()?.to_string())
}

/// Prints a clock's reading as `2027-01-05T14:30:00.250Z`. A reading that has no date is printed as 1970.
pub fn format_millis(time: SystemTime) -> String {
    format!("{:.3}", Timestamp::try_from(time).unwrap_or(Timestamp::UNIX_EPOCH))
}

/// Prints a duration as `1h 30m`, which [`parse_duration`] reads.
pub fn format_duration(duration: Duration) -> String {
    jiff::fmt::friendly::SpanPrinter::new().unsigned_duration_to_string(&duration)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn durations_mean_what_they_did_in_released_plans() {
        for (text, millis) in [
            ("0", 0),
            ("50ms", 50),
            ("0.001s", 1),
            ("1.5h", 5_400_000),
            (" 30min 1 h ", 5_400_000),
            ("1h30m", 5_400_000),
            ("90days", 7_776_000_000),
            ("1M", 2_630_016_000),
            ("2years", 63_115_200_000),
        ] {
            assert_eq!(parse_duration(text), Ok(Duration::from_millis(millis)), "{text}");
        }
    }

    #[test]
    fn a_bad_duration_is_refused_with_its_cause() {
        for text in ["", "5", "5 fortnights", "1h 5"] {
            assert!(parse_duration(text).unwrap_err().contains("needs a unit"), "{text}");
        }
        for text in ["s", "-1s", "+1s", "1 2s", "1.2.3s", "1,5h", "99999999999999999999y"] {
            assert!(parse_duration(text).unwrap_err().contains("is not a number"), "{text}");
        }
    }

    #[test]
    fn whatever_is_read_is_printed_and_read_back() {
        let pieces = ["0", "7", "18446744073709551615", ".", " ", "-", "µs", "ms", "s", "m", "M", "days", "y", "é"];
        let mut random = fastrand::Rng::with_seed(1);
        let mut read = 0;
        for _ in 0..100_000 {
            let text: String = (0..random.usize(0..7)).map(|_| random.choice(pieces).unwrap()).collect();
            if let Ok(duration) = parse_duration(&text) {
                assert_eq!(parse_duration(&format_duration(duration)), Ok(duration), "{text}");
                read += 1;
            }
        }
        assert!(read > 1_000);
    }

    #[test]
    fn times_are_in_utc_unless_they_say_otherwise() {
        for text in ["2027-01-05T14:30:00Z", "2027-01-05 14:30:00.9", "2027-01-05T15:30:00+01:00"] {
            assert_eq!(format(parse(text).unwrap()).unwrap(), "2027-01-05T14:30:00Z", "{text}");
        }
        assert!(parse("1969-12-31T00:00:00Z").is_err() && parse("tomorrow").is_err());
        assert_eq!(format(u64::MAX), None);
        assert_eq!(format_millis(SystemTime::UNIX_EPOCH + Duration::from_secs(1)), "1970-01-01T00:00:01.000Z");
    }
}
