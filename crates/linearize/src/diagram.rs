use std::cmp::Ordering;

use crate::FeeRate;

/// Compares two feerate diagrams, each given as its chunks' feerates, best first.
///
/// The shorter is extended flat. `Greater` means that `left` is nowhere below `right` and
/// somewhere above it; `None`, that each is above the other somewhere. Totals are kept in 128 bits,
/// so the chunks may come from many graphs.
pub fn compare_diagrams(
    left: impl IntoIterator<Item = FeeRate>,
    right: impl IntoIterator<Item = FeeRate>,
) -> Option<Ordering> {
    let mut left = Segment::first(left.into_iter());
    let mut right = Segment::first(right.into_iter());
    let mut verdict = Ordering::Equal;
    // Both are straight between corners, so it is enough to compare them at every corner.
    loop {
        let here = match (left.end(), right.end()) {
            (Some(corner), other) if other.is_none_or(|other| corner.size <= other.size) => {
                left.advance(corner);
                right.place(corner)
            }
            (_, Some(corner)) => {
                right.advance(corner);
                left.place(corner).reverse()
            }
            (_, None) => return Some(verdict),
        };
        verdict = verdict.then(here);
        if here.is_ne() && here != verdict {
            return None;
        }
    }
}

#[derive(Clone, Copy, Default)]
struct Corner {
    fee: i128,
    size: i128,
}

/// One straight piece of a diagram, and the chunks after it.
struct Segment<I> {
    start: Corner,
    /// `None` on the flat extension.
    chunk: Option<FeeRate>,
    rest: I,
}

impl<I: Iterator<Item = FeeRate>> Segment<I> {
    fn first(mut chunks: I) -> Self {
        Self { start: Corner::default(), chunk: chunks.next(), rest: chunks }
    }

    fn end(&self) -> Option<Corner> {
        self.chunk.map(|chunk| Corner {
            fee: self.start.fee + i128::from(chunk.fee),
            size: self.start.size + i128::from(chunk.size),
        })
    }

    fn advance(&mut self, end: Corner) {
        self.start = end;
        self.chunk = self.rest.next();
    }

    /// `Greater` if `corner` is above this segment.
    fn place(&self, corner: Corner) -> Ordering {
        let slope = self.chunk.unwrap_or(FeeRate::new(0, 1));
        let rise = (corner.fee - self.start.fee) * i128::from(slope.size);
        rise.cmp(&((corner.size - self.start.size) * i128::from(slope.fee)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn compare(left: &[(i64, u32)], right: &[(i64, u32)]) -> Option<Ordering> {
        let feerate = |&(fee, size): &(i64, u32)| FeeRate::new(fee, size);
        let verdict = compare_diagrams(left.iter().map(feerate), right.iter().map(feerate));
        let mirrored = compare_diagrams(right.iter().map(feerate), left.iter().map(feerate));
        assert_eq!(verdict, mirrored.map(Ordering::reverse));
        verdict
    }

    #[test]
    fn the_shorter_diagram_is_extended_flat() {
        assert_eq!(compare(&[(10, 1)], &[(10, 5)]), Some(Ordering::Greater));
        assert_eq!(compare(&[(10, 1)], &[(11, 5)]), None);
        assert_eq!(compare(&[(10, 1)], &[(10, 1), (0, 7)]), Some(Ordering::Equal));
        assert_eq!(compare(&[(1, 9)], &[]), Some(Ordering::Greater));
    }

    #[test]
    fn corners_on_a_straight_line_change_nothing() {
        assert_eq!(compare(&[(6, 3)], &[(2, 1), (4, 2)]), Some(Ordering::Equal));
    }

    #[test]
    fn totals_may_exceed_a_feerate() {
        let huge = (i64::MAX, u32::MAX);
        let less = (i64::MAX - 1, u32::MAX);
        assert_eq!(compare(&[huge, huge, huge], &[huge, huge, less]), Some(Ordering::Greater));
    }
}
