//! A refusal's [`Advice`] travels at the end of its text, so that a carrier which knows nothing of it passes it on.

use std::fmt::Write;

use ferro_pool::{Advice, Bump};

/// It is empty if there is nothing to say.
pub(super) fn suffix_of(advice: &Advice) -> String {
    if *advice == Advice::default() {
        return String::new();
    }
    let Advice { indirect, parents, bump } = advice;
    let mut text =
        format!(" [{} {} {} {}", indirect.start, indirect.end, parents.start, parents.end);
    bump.inspect(|bump| _ = write!(text, " {}", bump.sat));
    text + if bump.is_some_and(|bump| bump.is_held) { " 1]" } else { "]" }
}

/// Takes the advice off a text. Only what [`suffix_of`] would write counts, since a signature may cover the bytes.
pub(super) fn split(text: &str) -> (&str, Advice) {
    let parsed = || {
        let (_, numbers) = text.strip_suffix(']')?.rsplit_once('[')?;
        let mut numbers = numbers.split(' ');
        let mut range = || Some(numbers.next()?.parse().ok()?..numbers.next()?.parse().ok()?);
        let (indirect, parents) = (range()?, range()?);
        let sat = numbers.next().and_then(|sat| sat.parse().ok());
        let bump = sat.map(|sat| Bump { sat, is_held: numbers.next() == Some("1") });
        let advice = Advice { indirect, parents, bump };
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
            "a [1 2 0 1 x 1]",
            "a [1 2 0 1 7 0]",
        ] {
            let (detail, advice) = split(text);
            assert_eq!(format!("{detail}{}", suffix_of(&advice)), text);
        }
        let advice = Advice { indirect: 1..2, parents: 0..1, bump: Some(Bump::of(7)) };
        assert_eq!(split("a [1 2 0 1 7]"), ("a", advice.clone()));
        assert_eq!(
            split("a [1 2 0 1 7 1]"),
            ("a", Advice { bump: Some(Bump { sat: 7, is_held: true }), ..advice })
        );
    }
}
