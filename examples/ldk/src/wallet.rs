//! An on-chain wallet with one key, which signs with real ECDSA.

use std::collections::BTreeMap;
use std::sync::Mutex;

use anyhow::Context;
use bitcoin::absolute::LockTime;
use bitcoin::block::Header;
use bitcoin::secp256k1::{Message, Secp256k1, SecretKey};
use bitcoin::sighash::{EcdsaSighashType, SighashCache};
use bitcoin::transaction::Version;
use bitcoin::{
    Amount, CompressedPublicKey, OutPoint, Psbt, ScriptBuf, Transaction, TxIn, TxOut, Txid,
    Witness, ecdsa,
};
use lightning::chain::transaction::TransactionData;
use lightning::chain::{BestBlock, Listen};
use lightning::events::bump_transaction::Utxo;
use lightning::events::bump_transaction::sync::WalletSourceSync;

/// The weight of a funding transaction with one input and change, rounded up.
const FUNDING_WEIGHT: u64 = 620;

/// Finds its coins in the blocks that it is shown.
pub struct Wallet {
    secret: SecretKey,
    key: CompressedPublicKey,
    coins: Mutex<BTreeMap<OutPoint, Coin>>,
}

/// Spent coins are kept, because a reorganization can bring them back.
struct Coin {
    value: Amount,
    created_at: u32,
    spent_at: Option<u32>,
    /// The funding that it is set aside for. A close may still take it, since that has a deadline.
    funding: Option<Txid>,
}

impl Wallet {
    /// A wallet that has seen no blocks.
    pub fn new(secret: SecretKey) -> Self {
        let key = CompressedPublicKey(secret.public_key(&Secp256k1::new()));
        Self { secret, key, coins: Mutex::default() }
    }

    /// Where to pay this wallet.
    pub fn script(&self) -> ScriptBuf {
        ScriptBuf::new_p2wpkh(&self.key.wpubkey_hash())
    }

    /// What it holds, confirmed.
    pub fn balance(&self) -> Amount {
        self.unspent().into_iter().map(|(_, value)| value).sum()
    }

    /// Pays `output` from the largest coin that no other funding has.
    pub fn fund(&self, output: TxOut, sat_per_kw: u32) -> anyhow::Result<Transaction> {
        let mut coins = self.coins.lock().unwrap();
        let free = coins.iter_mut().filter(|(_, it)| it.spent_at.is_none() && it.funding.is_none());
        let (&previous_output, coin) =
            free.max_by_key(|(_, it)| it.value).context("no coin is free")?;
        let fee = Amount::from_sat((FUNDING_WEIGHT * u64::from(sat_per_kw)).div_ceil(1_000));
        let change =
            coin.value.checked_sub(output.value + fee).context("no coin is large enough")?;
        let funding = Transaction {
            version: Version::TWO,
            lock_time: LockTime::ZERO,
            input: vec![TxIn { previous_output, ..TxIn::default() }],
            output: vec![output, TxOut { value: change, script_pubkey: self.script() }],
        };
        coin.funding = Some(funding.compute_txid());
        drop(coins);
        Ok(self.sign(funding))
    }

    /// Whether a funding has yet to confirm, and to bring its change.
    pub fn is_funding(&self) -> bool {
        self.coins.lock().unwrap().values().any(|it| it.funding.is_some() && it.spent_at.is_none())
    }

    /// Frees the coin of a funding that will never be broadcast.
    pub fn release(&self, funding: Txid) {
        for coin in self.coins.lock().unwrap().values_mut() {
            coin.funding.take_if(|txid| *txid == funding);
        }
    }

    /// Signs the inputs that are ours. An anchor needs no witness.
    fn sign(&self, mut tx: Transaction) -> Transaction {
        let coins = self.coins.lock().unwrap();
        let mut sighashes = SighashCache::new(tx.clone());
        for (index, input) in tx.input.iter_mut().enumerate() {
            let Some(coin) = coins.get(&input.previous_output) else { continue };
            let sighash = sighashes
                .p2wpkh_signature_hash(index, &self.script(), coin.value, EcdsaSighashType::All)
                .expect("the input exists, and our script is P2WPKH");
            let signature =
                Secp256k1::new().sign_ecdsa_low_r(&Message::from(sighash), &self.secret);
            input.witness = Witness::p2wpkh(&ecdsa::Signature::sighash_all(signature), &self.key.0);
        }
        tx
    }

    fn unspent(&self) -> Vec<(OutPoint, Amount)> {
        let coins = self.coins.lock().unwrap();
        let unspent = coins.iter().filter(|(_, coin)| coin.spent_at.is_none());
        unspent.map(|(&outpoint, coin)| (outpoint, coin.value)).collect()
    }
}

impl WalletSourceSync for Wallet {
    fn list_confirmed_utxos(&self) -> Result<Vec<Utxo>, ()> {
        let utxo =
            |(outpoint, value)| Utxo::new_v0_p2wpkh(outpoint, value, &self.key.wpubkey_hash());
        Ok(self.unspent().into_iter().map(utxo).collect())
    }

    fn get_change_script(&self) -> Result<ScriptBuf, ()> {
        Ok(self.script())
    }

    fn sign_psbt(&self, psbt: Psbt) -> Result<Transaction, ()> {
        Ok(self.sign(psbt.unsigned_tx))
    }
}

impl Listen for Wallet {
    fn filtered_block_connected(&self, _: &Header, txs: &TransactionData, height: u32) {
        let (mut coins, script) = (self.coins.lock().unwrap(), self.script());
        for (_, tx) in txs {
            for input in &tx.input {
                coins.entry(input.previous_output).and_modify(|coin| coin.spent_at = Some(height));
            }
            for (vout, output) in
                (0..).zip(&tx.output).filter(|(_, output)| output.script_pubkey == script)
            {
                let coin =
                    Coin { value: output.value, created_at: height, spent_at: None, funding: None };
                coins.insert(OutPoint::new(tx.compute_txid(), vout), coin);
            }
        }
    }

    fn blocks_disconnected(&self, fork: BestBlock) {
        self.coins.lock().unwrap().retain(|_, coin| {
            coin.spent_at.take_if(|height| *height > fork.height);
            coin.created_at <= fork.height
        });
    }
}
