//! How much memory links may be read ahead into.

use crate::schedule::Class;

/// For one link, which is more than gossip has under way.
const LINK_BYTES: usize = 2 << 20;
/// For all paying links, and for all preferred ones. Stops thousands of couriers with backlogs from filling the memory.
/// Their own turns can still take them over their total, so it must not count against the links that bring blocks.
const TOTAL_BYTES: [usize; 2] = [16 << 20, 32 << 20];

/// The unread bytes of paying links, and of preferred ones.
#[derive(Default)]
pub(crate) struct AheadTotals([usize; 2]);

/// What one link has added to those.
#[derive(Default)]
pub(crate) struct AheadShare {
    total: usize,
    bytes: usize,
}

impl AheadTotals {
    /// Counts what a link now has unread, and returns whether it may be read further.
    pub(crate) fn update(&mut self, share: &mut AheadShare, class: Class, bytes: usize) -> bool {
        self.remove(share);
        let total = usize::from(class == Class::Preferred);
        *share = AheadShare { total, bytes };
        self.0[total] += bytes;
        bytes < LINK_BYTES && self.0[total] < TOTAL_BYTES[total]
    }

    pub(crate) fn remove(&mut self, share: &AheadShare) {
        self.0[share.total] -= share.bytes;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn couriers_with_backlogs_leave_preferred_links_their_room() {
        let (mut totals, mut link) = (AheadTotals::default(), AheadShare::default());
        let mut couriers: [AheadShare; 2_000] = std::array::from_fn(|_| AheadShare::default());
        couriers.iter_mut().for_each(|it| _ = totals.update(it, Class::Couriers, 32 << 10));
        assert!(!totals.update(&mut link, Class::Paying, 1_000));
        assert!(totals.update(&mut link, Class::Preferred, 1_000));
        assert!(!totals.update(&mut link, Class::Preferred, LINK_BYTES));

        couriers.iter().chain([&link]).for_each(|share| totals.remove(share));
        assert_eq!(totals.0, [0; 2]);
    }
}
