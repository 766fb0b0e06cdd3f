//! Times on the command line.

use chrono::{DateTime, NaiveDate, NaiveTime};

/// A smaller number is a time in 1973 or before, and so is probably in seconds.
const LEAST_UNIX_MS: u64 = 100_000_000_000;

/// Unix milliseconds as a time in UTC, for people.
pub fn format_time(ms: u64) -> String {
    let time = ms.try_into().ok().and_then(DateTime::from_timestamp_millis);
    time.map_or(format!("{ms} (Unix ms)"), |it| it.format("%Y-%m-%d %H:%M:%S UTC").to_string())
}

/// The Unix milliseconds of a date in UTC, of an RFC 3339 time, or of that number itself. A fraction is
/// rounded up, which leaves every log time on the same side of it.
pub fn parse_time(text: &str) -> Result<u64, String> {
    if let Ok(ms) = text.parse::<u64>() {
        let is_plausible = ms == 0 || ms >= LEAST_UNIX_MS;
        return is_plausible.then_some(ms).ok_or("a number must be Unix milliseconds".into());
    }
    let midnight = |date: NaiveDate| date.and_time(NaiveTime::MIN).and_utc().timestamp_millis();
    // The parser would take 09-01-27 for the year 9.
    let date = NaiveDate::parse_from_str(text, "%Y-%m-%d").ok().map(midnight);
    let rounded_up = |it: DateTime<_>| {
        it.timestamp_millis() + i64::from(!it.timestamp_subsec_nanos().is_multiple_of(1_000_000))
    };
    let time = || DateTime::parse_from_rfc3339(text).ok().map(rounded_up);
    date.or_else(time).and_then(|ms| ms.try_into().ok()).ok_or_else(|| {
        "write 2027-01-09 for midnight in UTC, 2027-01-09T08:00:00+01:00, or Unix milliseconds"
            .into()
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_day_that_ends_at_its_last_microsecond_has_its_last_millisecond() {
        assert_eq!(parse_time("2027-01-08T23:59:59.999999Z"), parse_time("2027-01-09"));
        assert_eq!(parse_time("2027-01-08T23:59:59.999000Z"), Ok(1_799_452_799_999));
    }

    #[test]
    fn a_time_is_read_only_if_it_can_mean_one_moment() {
        for text in
            ["2027-01-09", "2027-01-09T01:00:00+01:00", "2027-01-09 00:00:00Z", "1799452800000"]
        {
            assert_eq!(parse_time(text), Ok(1_799_452_800_000), "{text}");
        }
        for text in ["2027-01-09T00:00:00", "01/09/2027", "09-01-27", "1799452800", "20270109", ""]
        {
            assert!(parse_time(text).is_err(), "{text}");
        }
    }
}
