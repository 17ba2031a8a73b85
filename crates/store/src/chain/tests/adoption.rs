//! A store that takes its coins from a snapshot, on a disk that fails.

use std::ops::RangeInclusive;

use ferro_chain::{
    CoinGroup, CoinSource, CoinVisitor, GENESIS_TXID, HeaderRecord, genesis_outpoint,
};

use super::*;

/// Only this genesis coin is spent, which no [`History`] spends.
const SPENT: u32 = 16_000;

struct OneSpend;

impl CoinSource for OneSpend {
    fn visit(
        &self,
        first_bytes: RangeInclusive<u8>,
        visit: &mut CoinVisitor<'_>,
    ) -> Result<(), StoreError> {
        if !first_bytes.contains(&GENESIS_TXID[0]) {
            return Ok(());
        }
        visit(CoinGroup {
            txid: *GENESIS_TXID,
            number: SPENT / 16,
            place: None,
            mask: 1,
            outputs: &[],
        })
    }
}

#[test]
fn an_adoption_that_fails_anywhere_leaves_the_old_coins_or_the_new() {
    for keeps_blocks in [false, true] {
        for successes in 0.. {
            let fixture = Fixture::new(41, 2);
            let StoredChain { mut headers, tip, .. } = fixture.store.load().unwrap();
            for record in headers.iter_mut().filter(|_| !keeps_blocks) {
                *record = HeaderRecord { tx_count: 0, size_bytes: 0, ..record.clone() };
            }
            let adoption = Adoption {
                headers,
                tip: tip.unwrap(),
                former_height: 0,
                coins: Box::new(OneSpend),
            };
            FAULT_PLAN.set((successes, u32::MAX));
            let is_adopted = fixture.store.adopt(&adoption).is_ok();
            FAULT_PLAN.set((0, 0));
            fixture.check();

            let fixture = fixture.reopen();
            if !is_adopted {
                fixture.check();
                continue;
            }
            let (store, block) =
                (&fixture.store, fixture.history.commits()[1].blocks.last().unwrap());
            assert!(store.output(&genesis_outpoint(SPENT)).unwrap().unwrap().is_spent);
            assert_eq!(store.locate(&block.txs()[0].txid()), Ok(None));
            let read = store.open_body(&block.hash()).and_then(|body| body.transactions(0..1));
            assert_eq!(read.is_ok(), keeps_blocks);
            break;
        }
    }
}
