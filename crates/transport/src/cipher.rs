//! Sealing and opening a link's records in place, as Noise's transport messages are.

use std::io;

use ring::aead::{AES_256_GCM, Aad, CHACHA20_POLY1305, LessSafeKey, Nonce, UnboundKey};

pub(crate) const TAG_BYTES: usize = 16;

/// What a link's records are encrypted with. Its handshake always uses ChaCha20-Poly1305.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Cipher {
    ChaChaPoly,
    AesGcm,
}

/// One direction of a link.
pub(crate) struct RecordKey {
    key: LessSafeKey,
    pub(crate) cipher: Cipher,
    records: u64,
}

impl Cipher {
    /// The faster one here. Without the processor's own instructions, AES is several times slower.
    pub(crate) fn of_this_host() -> Self {
        if has_aes_instructions() { Self::AesGcm } else { Self::ChaChaPoly }
    }
}

impl RecordKey {
    pub(crate) fn new(cipher: Cipher, secret: &[u8; 32]) -> Self {
        let algorithm = match cipher {
            Cipher::ChaChaPoly => &CHACHA20_POLY1305,
            Cipher::AesGcm => &AES_256_GCM,
        };
        let key = UnboundKey::new(algorithm, secret).expect("both take 32 bytes");
        Self { key: LessSafeKey::new(key), cipher, records: 0 }
    }

    /// Encrypts all of `record` but its last [`TAG_BYTES`], which become its tag.
    pub(crate) fn seal(&mut self, record: &mut [u8]) {
        let (plain, tag) = record.split_at_mut(record.len() - TAG_BYTES);
        let nonce = self.next_nonce();
        let sealed = self.key.seal_in_place_separate_tag(nonce, Aad::empty(), plain);
        tag.copy_from_slice(sealed.expect("a record is short").as_ref());
    }

    /// Decrypts `record`, and returns what it held.
    pub(crate) fn open<'a>(&mut self, record: &'a mut [u8]) -> io::Result<&'a [u8]> {
        let nonce = self.next_nonce();
        match self.key.open_in_place(nonce, Aad::empty(), record) {
            Ok(plain) => Ok(plain),
            Err(_) => Err(io::Error::new(io::ErrorKind::InvalidData, snow::Error::Decrypt)),
        }
    }

    fn next_nonce(&mut self) -> Nonce {
        let mut nonce = [0; 12];
        nonce[4..].copy_from_slice(&match self.cipher {
            Cipher::ChaChaPoly => self.records.to_le_bytes(),
            Cipher::AesGcm => self.records.to_be_bytes(),
        });
        self.records += 1;
        Nonce::assume_unique_for_key(nonce)
    }
}

#[cfg(target_arch = "x86_64")]
fn has_aes_instructions() -> bool {
    is_x86_feature_detected!("aes") && is_x86_feature_detected!("pclmulqdq")
}

#[cfg(target_arch = "aarch64")]
fn has_aes_instructions() -> bool {
    std::arch::is_aarch64_feature_detected!("aes")
}

#[cfg(not(any(target_arch = "x86_64", target_arch = "aarch64")))]
fn has_aes_instructions() -> bool {
    false
}

#[cfg(test)]
mod tests {
    use snow::params::CipherChoice;
    use snow::resolvers::{CryptoResolver, RingResolver};

    use super::*;

    #[test]
    fn records_are_those_of_noise_and_none_opens_twice_or_changed() {
        let secret = [7; 32];
        for (cipher, choice) in
            [(Cipher::ChaChaPoly, CipherChoice::ChaChaPoly), (Cipher::AesGcm, CipherChoice::AESGCM)]
        {
            let mut noise = RingResolver.resolve_cipher(&choice).unwrap();
            noise.set(&secret);
            let [mut ours, mut theirs] = [(); 2].map(|()| RecordKey::new(cipher, &secret));
            for number in 0..300 {
                let plain = vec![number as u8; number];
                let mut expected = vec![0; number + TAG_BYTES];
                noise.encrypt(number as u64, &[], &plain, &mut expected);
                let mut record = [&plain[..], &[0; TAG_BYTES]].concat();
                ours.seal(&mut record);
                assert_eq!(record, expected);

                let at = |records| RecordKey { records, ..RecordKey::new(cipher, &secret) };
                assert!(at(number as u64 + 1).open(&mut record.clone()).is_err());
                expected[number / 2] ^= 1;
                assert!(at(number as u64).open(&mut expected).is_err());
                assert_eq!(theirs.open(&mut record).unwrap(), plain);
            }
            assert!(theirs.open(&mut [0; TAG_BYTES - 1]).is_err());
        }
    }
}
