//! The validity rules that the pool and blocks share.
//!
//! Each asks whether a transaction may be in the block *after* some tip. A coin that is
//! unconfirmed, or made earlier in that same block, has the height `tip.height + 1`.

use smallvec::SmallVec;

use crate::{COIN_SAT, Coin, OutPoint, Tip, Tx};

/// The most that one transaction may move. As in Bitcoin, it keeps sums far from overflow.
pub const MAX_MONEY_SAT: u64 = 21_000_000 * COIN_SAT;
/// How many blocks a coinbase's outputs must wait.
pub const COINBASE_MATURITY: u32 = 100;

/// A lock time under this is a height, and any other is a Unix time.
const LOCK_TIME_THRESHOLD: u32 = 500_000_000;
const SEQUENCE_FINAL: u32 = u32::MAX;
const SEQUENCE_DISABLED: u32 = 1 << 31;
const SEQUENCE_IS_TIME: u32 = 1 << 22;
const SEQUENCE_MASK: u32 = 0xffff;
const SEQUENCE_UNIT_S: u64 = 512;

/// A rule that a transaction breaks.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum TxError {
    /// The version is not 1, 2 or 3.
    #[error("version {0} is not 1, 2 or 3")]
    Version(u32),
    /// It has no outputs.
    #[error("it has no outputs")]
    NoOutputs,
    /// An output is negative when read as Bitcoin reads it.
    #[error("an output is negative")]
    NegativeOutput,
    /// An output is over [`MAX_MONEY_SAT`].
    #[error("an output is too large")]
    OutputTooLarge,
    /// The outputs total over [`MAX_MONEY_SAT`].
    #[error("the outputs total too much")]
    OutputTotalTooLarge,
    /// It spends one outpoint twice.
    #[error("it spends {0} twice")]
    DuplicateInput(OutPoint),
    /// It spends the null outpoint, and is not a coinbase.
    #[error("it spends the null outpoint")]
    NullInput,
    /// A coinbase's script is not 2 to 100 bytes.
    #[error("the coinbase script is not 2 to 100 bytes")]
    CoinbaseLength,
    /// The inputs total over [`MAX_MONEY_SAT`].
    #[error("the inputs total too much")]
    InputTotalTooLarge,
    /// It pays out more than it spends.
    #[error("it spends {input_sat} sat but pays out {output_sat}")]
    InputsBelowOutputs {
        /// The inputs' total.
        input_sat: u64,
        /// The outputs' total.
        output_sat: u64,
    },
    /// It spends a coinbase too soon.
    #[error("it spends a coinbase before {COINBASE_MATURITY} blocks have passed")]
    PrematureCoinbaseSpend,
    /// Its lock time has not passed.
    #[error("its lock time has not passed")]
    NonFinal,
    /// An input's relative lock has not passed.
    #[error("a relative lock time has not passed")]
    SequenceLocked,
}

impl TxError {
    /// Bitcoin Core's name for it.
    pub fn reason(&self) -> &'static str {
        match self {
            Self::Version(_) => "version",
            Self::NoOutputs => "bad-txns-vout-empty",
            Self::NegativeOutput => "bad-txns-vout-negative",
            Self::OutputTooLarge => "bad-txns-vout-toolarge",
            Self::OutputTotalTooLarge => "bad-txns-txouttotal-toolarge",
            Self::DuplicateInput(_) => "bad-txns-inputs-duplicate",
            Self::NullInput => "bad-txns-prevout-null",
            Self::CoinbaseLength => "bad-cb-length",
            Self::InputTotalTooLarge => "bad-txns-inputvalues-outofrange",
            Self::InputsBelowOutputs { .. } => "bad-txns-in-belowout",
            Self::PrematureCoinbaseSpend => "bad-txns-premature-spend-of-coinbase",
            Self::NonFinal => "non-final",
            Self::SequenceLocked => "non-BIP68-final",
        }
    }
}

/// Checks what needs no chain: the version, the amounts, and that the inputs differ.
///
/// A well-formed coinbase passes. Whether one is welcome is the caller's question.
pub fn check_tx(tx: &Tx) -> Result<(), TxError> {
    if !(1..=3).contains(&tx.version()) {
        return Err(TxError::Version(tx.version()));
    }
    if tx.output_count() == 0 {
        return Err(TxError::NoOutputs);
    }
    output_total_sat(tx)?;
    if tx.input_count() > 1 {
        let mut outpoints: SmallVec<[OutPoint; 8]> = tx.outpoints().collect();
        outpoints.sort_unstable();
        if let Some(pair) = outpoints.windows(2).find(|pair| pair[0] == pair[1]) {
            return Err(TxError::DuplicateInput(pair[0]));
        }
        if outpoints.iter().any(OutPoint::is_null) {
            return Err(TxError::NullInput);
        }
    } else if tx.is_coinbase()
        && tx.inputs().any(|input| !(2..=100).contains(&input.script_sig.len()))
    {
        return Err(TxError::CoinbaseLength);
    }
    Ok(())
}

/// The sum of the outputs, if it and each of them is in range.
pub fn output_total_sat(tx: &Tx) -> Result<u64, TxError> {
    tx.outputs().try_fold(0, |total, output| match output.value_sat {
        value if value.cast_signed() < 0 => Err(TxError::NegativeOutput),
        value if value > MAX_MONEY_SAT => Err(TxError::OutputTooLarge),
        value if total + value > MAX_MONEY_SAT => Err(TxError::OutputTotalTooLarge),
        value => Ok(total + value),
    })
}

/// The fee of `tx`, whose inputs spend `spent`.
pub fn fee_sat(tx: &Tx, spent: &[Coin]) -> Result<u64, TxError> {
    let input_sat = spent.iter().fold(0, |total: u64, coin| total.saturating_add(coin.value_sat));
    if input_sat > MAX_MONEY_SAT {
        return Err(TxError::InputTotalTooLarge);
    }
    let output_sat = output_total_sat(tx)?;
    input_sat.checked_sub(output_sat).ok_or(TxError::InputsBelowOutputs { input_sat, output_sat })
}

/// Checks all that a reorganization can make untrue while the coins still exist: the lock time,
/// the relative locks, and maturity.
///
/// `median_time_at` is asked only about heights up to the tip's.
pub fn check_locks(
    tx: &Tx,
    spent: &[Coin],
    tip: &Tip,
    median_time_at: impl Fn(u32) -> u32,
) -> Result<(), TxError> {
    check_final(tx, tip)?;
    check_sequences(tx, spent, tip, median_time_at)?;
    check_maturity(spent, tip)
}

/// Checks the lock time, against the median time as in BIP 113.
pub fn check_final(tx: &Tx, tip: &Tip) -> Result<(), TxError> {
    let now = if tx.lock_time() < LOCK_TIME_THRESHOLD { tip.height + 1 } else { tip.median_time };
    if tx.lock_time() < now || tx.sequences().all(|sequence| sequence == SEQUENCE_FINAL) {
        return Ok(());
    }
    Err(TxError::NonFinal)
}

/// Checks the relative locks of BIP 68.
pub fn check_sequences(
    tx: &Tx,
    spent: &[Coin],
    tip: &Tip,
    median_time_at: impl Fn(u32) -> u32,
) -> Result<(), TxError> {
    let has_passed = |(sequence, coin): (u32, &Coin)| {
        let delay = u64::from(sequence & SEQUENCE_MASK);
        if sequence & SEQUENCE_DISABLED != 0 || delay == 0 {
            true
        } else if sequence & SEQUENCE_IS_TIME != 0 {
            let start = median_time_at(coin.height.saturating_sub(1).min(tip.height));
            u64::from(start) + delay * SEQUENCE_UNIT_S <= u64::from(tip.median_time)
        } else {
            u64::from(coin.height) + delay <= u64::from(tip.height) + 1
        }
    };
    if tx.version() < 2 || tx.sequences().zip(spent).all(has_passed) {
        return Ok(());
    }
    Err(TxError::SequenceLocked)
}

/// Checks that every coinbase output among `spent` is old enough.
pub fn check_maturity(spent: &[Coin], tip: &Tip) -> Result<(), TxError> {
    let age = |coin: &Coin| (tip.height + 1).saturating_sub(coin.height);
    if spent.iter().any(|coin| coin.is_coinbase && age(coin) < COINBASE_MATURITY) {
        return Err(TxError::PrematureCoinbaseSpend);
    }
    Ok(())
}

/// Whether `tx`, valid now, could fail [`check_sequences`] or [`check_maturity`] on another chain.
/// Most cannot.
pub fn depends_on_coin_age(tx: &Tx, spent: &[Coin]) -> bool {
    let is_relative = |sequence| sequence & SEQUENCE_DISABLED == 0 && sequence & SEQUENCE_MASK != 0;
    spent.iter().any(|coin| coin.is_coinbase)
        || (tx.version() >= 2 && tx.sequences().any(is_relative))
}

#[cfg(test)]
mod tests {
    use bitcoin::Amount;

    use super::*;
    use crate::wallet::{TxBuilder, Utxo};
    use crate::{ChainView, MemoryView, genesis_outpoint};

    const START_S: u32 = 1_000_000_000;

    fn payment() -> TxBuilder {
        TxBuilder::new([Utxo::genesis(0)])
    }

    fn paying(values: &[u64]) -> Tx {
        let mut tx = payment().outputs(values.len()).build().to_bitcoin();
        (tx.output.iter_mut().zip(values))
            .for_each(|(out, value)| out.value = Amount::from_sat(*value));
        Tx::try_from(&tx).unwrap()
    }

    /// The first tip after which `builder` may spend `coin`, where each block takes 100 seconds.
    fn first_tip(builder: TxBuilder, coin: Coin) -> u32 {
        let (tx, spent) = (builder.build(), [coin]);
        let is_allowed = |&height: &u32| {
            let tip =
                Tip { height, median_time: START_S + 100 * height, ..MemoryView::new().tip() };
            check_locks(&tx, &spent, &tip, |at| START_S + 100 * at).is_ok()
        };
        (spent[0].height.saturating_sub(1)..).find(is_allowed).unwrap()
    }

    #[test]
    fn amounts_cannot_overflow() {
        assert_eq!(check_tx(&paying(&[MAX_MONEY_SAT])), Ok(()));
        assert_eq!(check_tx(&paying(&[])), Err(TxError::NoOutputs));
        assert_eq!(check_tx(&paying(&[1, u64::MAX])), Err(TxError::NegativeOutput));
        assert_eq!(check_tx(&paying(&[MAX_MONEY_SAT + 1])), Err(TxError::OutputTooLarge));
        assert_eq!(check_tx(&paying(&[MAX_MONEY_SAT, 1])), Err(TxError::OutputTotalTooLarge));
        let huge = [(); 2].map(|()| Coin { value_sat: 1 << 63, ..Coin::genesis() });
        assert_eq!(fee_sat(&paying(&[1]), &huge), Err(TxError::InputTotalTooLarge));
        assert_eq!(fee_sat(&paying(&[COIN_SAT - 7]), &[Coin::genesis()]), Ok(7));
        let error = fee_sat(&paying(&[COIN_SAT, 1]), &[Coin::genesis()]).unwrap_err();
        assert_eq!(error.reason(), "bad-txns-in-belowout");
    }

    #[test]
    fn versions_and_inputs_are_checked() {
        for version in [0, 4, u32::MAX] {
            assert_eq!(
                check_tx(&payment().version(version).build()),
                Err(TxError::Version(version))
            );
        }
        let twice = TxBuilder::new([1, 2, 1].map(Utxo::genesis)).build();
        assert_eq!(check_tx(&twice), Err(TxError::DuplicateInput(genesis_outpoint(1))));
        let null = Utxo { outpoint: OutPoint::null(), ..Utxo::genesis(0) };
        assert_eq!(check_tx(&TxBuilder::new([null.clone()]).build()), Err(TxError::CoinbaseLength));
        assert_eq!(
            check_tx(&TxBuilder::new([Utxo::genesis(0), null]).build()),
            Err(TxError::NullInput)
        );
    }

    #[test]
    fn locks_open_at_exactly_the_right_block() {
        let at = |height| Coin { height, ..Coin::genesis() };
        assert_eq!(first_tip(payment().lock_time(20), at(0)), 20);
        assert_eq!(first_tip(payment().lock_time(20).sequence(SEQUENCE_FINAL), at(0)), 0);
        assert_eq!(first_tip(payment().lock_time(START_S + 499), at(0)), 5);
        assert_eq!(first_tip(payment().lock_time(START_S + 500), at(0)), 6);

        assert_eq!(first_tip(payment().sequence(0), at(10)), 9);
        assert_eq!(first_tip(payment().sequence(1), at(10)), 10);
        assert_eq!(first_tip(payment().sequence(5 | 1 << 16), at(10)), 14);
        assert_eq!(first_tip(payment().sequence(5).version(1), at(10)), 9);
        assert_eq!(first_tip(payment().sequence(5 | SEQUENCE_DISABLED), at(10)), 9);
        // 25 units are 128 blocks exactly, counted from the block before the coin's.
        assert_eq!(first_tip(payment().sequence(25 | SEQUENCE_IS_TIME), at(10)), 9 + 128);

        assert_eq!(first_tip(payment(), Coin { is_coinbase: true, ..at(10) }), 109);
    }
}
