//! A line of `--keys` that the wallet does not know may be a new key, or a paid one that another program has
//! quoted, padded or rewritten on its way into the list. Only the first may be called unpaid.

use std::collections::{BTreeMap, HashMap};

use super::directory::Directory;

/// No wallet took a longer key.
const MAX_KEY_BYTES: usize = 100;
const SEPARATORS: [char; 4] = [',', ';', '|', '\t'];
const QUOTES: [char; 7] = ['"', '\'', '`', '“', '”', '‘', '’'];
/// What may stand between the digits of a number.
const DIGIT_SEPARATORS: [char; 8] = [',', '.', '\'', '’', '_', ' ', '\u{a0}', '\u{202f}'];
/// Spreadsheets keep 15 digits, so from here on a number may have been rounded.
const ROUNDED_FROM: f64 = 1e15;

pub struct Lookalikes<'a> {
    directory: &'a Directory,
    /// The directory's keys, by their [outlines](outline).
    keys: HashMap<String, &'a str>,
    /// Those that are numbers, by the bits of their values, which sort as the values do.
    numbers: BTreeMap<u64, &'a str>,
    has_decomposed_key: bool,
}

impl<'a> Lookalikes<'a> {
    pub fn of(directory: &'a Directory) -> Self {
        let keys = directory.keys.keys().map(|it| (outline(it), &it[..])).collect();
        let has_decomposed_key = directory.keys.keys().any(|it| it.contains(is_part_of_a_letter));
        let by_value = |key: &'a String| values(key).map(|it| (it.to_bits(), &key[..]));
        let numbers = directory.keys.keys().flat_map(by_value).collect();
        Self { directory, keys, numbers, has_decomposed_key }
    }

    /// Why a line that is not one of the wallet's keys may still stand for one.
    pub fn doubt(&self, line: &str) -> Option<String> {
        if self.directory.keys.contains_key(line) || self.is_found(line) {
            return None;
        }
        if line.len() > MAX_KEY_BYTES {
            return Some(format!("no key has over {MAX_KEY_BYTES} bytes: list only the key"));
        }
        for part in runs_of_columns(line) {
            if let Some(key) = self.keys.get(&outline(part)).or_else(|| self.same_number(part)) {
                return Some(format!("this line may stand for the wallet's key {key:?}"));
            }
            let cases = [part.to_owned(), part.to_lowercase(), part.to_uppercase()];
            let mut spellings = cases.into_iter().chain(values(part).map(|it| it.to_string()));
            if let Some(key) = spellings.find(|it| self.is_found(it)) {
                return Some(format!("this line may stand for the key {key:?}, which was found"));
            }
        }
        let flaw = if bare(line) != line {
            "has spaces, quotes or a separator around it"
        } else if line.contains(is_invisible) {
            "has a tab, or a character that cannot be seen"
        } else if line.contains(is_part_of_a_letter)
            || (self.has_decomposed_key && !line.is_ascii())
        {
            "may have its letters in another of Unicode's normal forms than the wallet"
        } else if runs_of_columns(line).into_iter().any(|it| self.hides_digits(it)) {
            "has a number that may have been rounded"
        } else {
            return None;
        };
        Some(format!("this line {flaw}: list the key exactly as it was paid"))
    }

    /// A key that has the same value as `text`, to 15 digits.
    fn same_number(&self, text: &str) -> Option<&&'a str> {
        values(text).find_map(|value| {
            let error = if value < ROUNDED_FROM { 0.0 } else { 1e-14 };
            let [low, high] = [1.0 - error, 1.0 + error].map(|it: f64| (it * value).to_bits());
            self.numbers.range(low..=high).next().map(|(_, key)| key)
        })
    }

    /// Whether it is a number that cannot be compared with the keys: one with an exponent may have any
    /// number of digits, and of a key that a search has found only the digest is known.
    fn hides_digits(&self, text: &str) -> bool {
        let has_exponent = text.contains(['e', 'E']) && text.contains(['+', '.', ',']);
        let has_found = !self.directory.found.is_empty();
        values(text).any(|it| has_exponent || (has_found && it >= ROUNDED_FROM))
    }

    fn is_found(&self, key: &str) -> bool {
        let found = &self.directory.found;
        !found.is_empty() && found.contains_key(&self.directory.digest(key))
    }
}

/// What `text` is worth, if it is a number. A last comma or point may be decimal, or may group the digits.
fn values(text: &str) -> impl Iterator<Item = f64> + use<> {
    let digits = |text: &str| text.replace(DIGIT_SEPARATORS, "");
    let fraction = text.rsplit_once([',', '.']);
    let decimal = fraction.map(|(whole, rest)| format!("{}.{rest}", digits(whole)));
    // Three digits follow a separator of thousands.
    let is_whole = fraction.is_none_or(|(_, rest)| rest.len() == 3);
    let readings = decimal.into_iter().chain(is_whole.then(|| digits(text)));
    readings.filter_map(|it| it.parse::<f64>().ok()).filter(|it| it.is_finite()).map(f64::abs)
}

/// Each run of neighbouring columns, as a key may have a separator in it. A space also separates columns.
fn runs_of_columns(line: &str) -> Vec<&str> {
    let is_cut = |it: char| it.is_whitespace() || SEPARATORS.contains(&it);
    let cuts = line.match_indices(is_cut).map(|(at, _)| at);
    let cuts = Vec::from_iter([0, line.len()].into_iter().chain(cuts));
    let from = |&start| cuts.iter().filter_map(move |&end| line.get(start..end));
    cuts.iter().flat_map(from).map(bare).filter(|it| !it.is_empty()).collect()
}

fn bare(text: &str) -> &str {
    text.trim_matches(|it: char| {
        it.is_whitespace() || is_invisible(it) || SEPARATORS.contains(&it) || QUOTES.contains(&it)
    })
}

/// The standard library escapes what cannot be printed, and also the marks that combine with a letter.
fn is_invisible(character: char) -> bool {
    let after_a_letter = format!("a{character}");
    let is_escaped = after_a_letter.escape_debug().count() > 2 && !character.is_ascii_graphic();
    is_escaped || character == char::REPLACEMENT_CHARACTER
}

/// What Unicode's form NFD splits from a letter: accents, the voicing marks of kana, and Hangul's jamo.
fn is_part_of_a_letter(character: char) -> bool {
    matches!(character, '\u{300}'..='\u{36f}' | '\u{1100}'..='\u{11ff}' | '\u{3099}'..='\u{309a}')
}

/// What databases and spreadsheets leave of a key: its words, without case, punctuation or leading zeros.
fn outline(key: &str) -> String {
    let key = key.to_lowercase();
    let words =
        Vec::from_iter(key.split(|it: char| !it.is_alphanumeric()).filter(|it| !it.is_empty()));
    let joined = words.concat();
    // A UUID is written with or without its hyphens.
    if joined.len() == 32 && joined.bytes().all(|it| it.is_ascii_hexdigit()) {
        return joined;
    }
    Vec::from_iter(words.iter().map(|it| it.trim_start_matches('0'))).join(" ")
}
