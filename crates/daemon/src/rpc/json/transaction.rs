//! A transaction, decoded as `getrawtransaction` and `getblock` show it.

use bitcoin::opcodes::{Class, ClassifyContext};
use bitcoin::script::{Instruction, read_scriptint_non_minimal};
use bitcoin::{Address, Network};
use ferro_chain::{Coin, Input, Script, Tx};
use serde::Serialize;
use serde_with::skip_serializing_none;

use super::{Hex, Id};
use crate::rpc::amount::Coins;

#[skip_serializing_none]
#[derive(Serialize)]
pub struct Transaction {
    txid: Id,
    hash: Id,
    version: u32,
    size: u32,
    vsize: u32,
    weight: u32,
    locktime: u32,
    vin: Vec<Vin>,
    vout: Vec<Vout>,
    fee: Option<Coins>,
    hex: Hex<Vec<u8>>,
}

impl Transaction {
    pub fn new(tx: &Tx) -> Self {
        let vout = tx.outputs().enumerate().map(|(n, output)| Vout {
            value: Coins(output.value_sat),
            n,
            script: ScriptPubKey::new(output.script),
        });
        Self {
            txid: tx.txid().into(),
            hash: tx.wtxid().into(),
            version: tx.version(),
            size: tx.size(),
            vsize: tx.vsize(),
            weight: tx.weight(),
            locktime: tx.lock_time(),
            vin: tx.inputs().map(|input| Vin::new(&input, tx.is_coinbase())).collect(),
            vout: vout.collect(),
            fee: None,
            hex: Hex(tx.bytes().to_vec()),
        }
    }

    /// Adds the fee, given the coin that each input spends.
    pub fn with_fee(mut self, spent: &[Coin]) -> Self {
        let paid_in: u64 = spent.iter().map(|coin| coin.value_sat).sum();
        let paid_out: u64 = self.vout.iter().map(|output| output.value.0).sum();
        self.fee = paid_in.checked_sub(paid_out).map(Coins);
        self
    }

    /// Adds the coin that each input spends.
    pub fn with_prevouts(mut self, spent: &[Coin]) -> Self {
        for (input, coin) in self.vin.iter_mut().zip(spent) {
            input.prevout = Some(Prevout {
                generated: coin.is_coinbase,
                height: coin.height,
                value: Coins(coin.value_sat),
                script: ScriptPubKey::new(&coin.script),
            });
        }
        self
    }
}

#[skip_serializing_none]
#[derive(Serialize)]
struct Vin {
    coinbase: Option<Hex<Vec<u8>>>,
    txid: Option<Id>,
    vout: Option<u32>,
    #[serde(rename = "scriptSig")]
    script_sig: Option<ScriptSig>,
    #[serde(skip_serializing_if = "Vec::is_empty")]
    txinwitness: Vec<Hex<Vec<u8>>>,
    prevout: Option<Prevout>,
    sequence: u32,
}

impl Vin {
    fn new(input: &Input, is_coinbase: bool) -> Self {
        let hex = || Hex(input.script_sig.to_vec());
        let spent = (!is_coinbase).then_some(input.outpoint);
        Self {
            coinbase: is_coinbase.then(hex),
            txid: spent.map(|outpoint| outpoint.txid.into()),
            vout: spent.map(|outpoint| outpoint.vout),
            script_sig: spent.map(|_| ScriptSig { asm: assembly(input.script_sig), hex: hex() }),
            txinwitness: input.witness.iter().map(|item| Hex(item.to_vec())).collect(),
            prevout: None,
            sequence: input.sequence,
        }
    }
}

#[derive(Serialize)]
struct ScriptSig {
    asm: String,
    hex: Hex<Vec<u8>>,
}

#[derive(Serialize)]
struct Prevout {
    generated: bool,
    height: u32,
    value: Coins,
    #[serde(rename = "scriptPubKey")]
    script: ScriptPubKey,
}

#[derive(Serialize)]
struct Vout {
    value: Coins,
    n: usize,
    #[serde(rename = "scriptPubKey")]
    script: ScriptPubKey,
}

#[skip_serializing_none]
#[derive(Serialize)]
pub struct ScriptPubKey {
    asm: String,
    hex: Hex<Vec<u8>>,
    address: Option<String>,
    #[serde(rename = "type")]
    kind: &'static str,
}

impl ScriptPubKey {
    pub fn new(bytes: &[u8]) -> Self {
        let script = bitcoin::Script::from_bytes(bytes);
        let kind = match script {
            _ if script.is_p2wpkh() => "witness_v0_keyhash",
            _ if script.is_p2wsh() => "witness_v0_scripthash",
            _ if *bytes == *Script::anchor() => "anchor",
            _ if script.is_op_return() => "nulldata",
            _ if script.is_p2tr() => "witness_v1_taproot",
            _ if script.is_witness_program() => "witness_unknown",
            _ if script.is_p2pkh() => "pubkeyhash",
            _ if script.is_p2sh() => "scripthash",
            _ if script.is_p2pk() => "pubkey",
            _ if script.is_multisig() => "multisig",
            _ => "nonstandard",
        };
        let address =
            Address::from_script(script, Network::Regtest).ok().map(|address| address.to_string());
        Self { asm: assembly(bytes), hex: Hex(bytes.to_vec()), address, kind }
    }
}

/// A script in Core's notation, where a push of up to four bytes is a decimal number.
fn assembly(script: &[u8]) -> String {
    let words = bitcoin::Script::from_bytes(script).instructions().map(|step| match step {
        Ok(Instruction::PushBytes(data)) => match read_scriptint_non_minimal(data.as_bytes()) {
            Ok(number) => number.to_string(),
            Err(_) => faster_hex::hex_string(data.as_bytes()),
        },
        Ok(Instruction::Op(opcode)) => match opcode.classify(ClassifyContext::Legacy) {
            Class::PushNum(number) => number.to_string(),
            _ => opcode.to_string(),
        },
        Err(_) => "[error]".to_owned(),
    });
    words.collect::<Vec<_>>().join(" ")
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    #[test]
    fn scripts_are_named_and_disassembled() {
        let show = |script: &[u8]| serde_json::to_value(ScriptPubKey::new(script)).unwrap();
        assert_eq!(
            show(&Script::anchor()),
            json!({"asm": "1 29518", "hex": "51024e73", "address": "bcrt1pfeesnyr2tx", "type": "anchor"})
        );
        assert_eq!(show(&Script::faucet())["asm"], "0 751e76e8199196d454941c45d1b3a323f1433bd6");
        assert_eq!(show(&[0x6a, 0x05])["asm"], "OP_RETURN [error]");
    }
}
