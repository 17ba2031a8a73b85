//! A refusal's [`Advice`] travels at the end of its text, so that a carrier which knows nothing of it passes it on.

use std::fmt::Write;

use ferro_pool::Advice;

/// It is empty if there is nothing to say.
pub(super) fn suffix_of(advice: &Advice) -> String {
    if *advice == Advice::default() {
        return String::new();
    }
    let Advice { indirect, parents, bump_sat } = advice;
    let mut text =
        format!(" [{} {} {} {}", indirect.start, indirect.end, parents.start, parents.end);
    bump_sat.inspect(|sat| _ = write!(text, " {sat}"));
    text + "]"
}

/// Takes the advice off a text. Only what [`suffix_of`] would write counts, since a signature may cover the bytes.
pub(super) fn split(text: &str) -> (&str, Advice) {
    let parsed = || {
        let (_, numbers) = text.strip_suffix(']')?.rsplit_once('[')?;
        let mut numbers = numbers.split(' ');
        let mut range = || Some(numbers.next()?.parse().ok()?..numbers.next()?.parse().ok()?);
        let (indirect, parents) = (range()?, range()?);
        let advice =
            Advice { indirect, parents, bump_sat: numbers.next().and_then(|sat| sat.parse().ok()) };
        Some((text.strip_suffix(&suffix_of(&advice))?, advice))
    };
    parsed().unwrap_or((text, Advice::default()))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn any_text_is_written_again_as_it_was_read() {
        for text in [
            "",
            "a",
            "a [1 2 0 1]",
            "a [0 0 0 0]",
            "a [0 0 0 0 0]",
            "[1 2 0 1]",
            "a [01 2 0 1]",
            "a [1 2 0 1 x]",
        ] {
            let (detail, advice) = split(text);
            assert_eq!(format!("{detail}{}", suffix_of(&advice)), text);
        }
        let advice = Advice { indirect: 1..2, parents: 0..1, bump_sat: Some(7) };
        assert_eq!(split("a [1 2 0 1 7]"), ("a", advice));
    }
}
