//! The Noise handshake: `XX`, in which each end signs its static key with its identity.
//!
//! Its last two messages also agree on the records' cipher, under encryption, so that nobody between can choose it.
//! `snow` does the cryptography. Reading is done here, so that no message is longer than an honest
//! one, and nothing is computed or allocated for a caller until its first message is whole.

use ed25519_dalek::{Signature, VerifyingKey};
use ferro_wire::{NodeId, Reader};
use futures::{AsyncReadExt, AsyncWriteExt};
use snow::params::{CipherChoice, DHChoice, HashChoice};
use snow::resolvers::{CryptoResolver, RingResolver};
use snow::types::{Dh, Hash, Random};
use snow::{Builder, HandshakeState};
use x25519_dalek::StaticSecret;

use crate::channel::Channel;
use crate::cipher::{Cipher, RecordKey};
use crate::pass::{Pass, PassKey, PassMaker};
use crate::socket::Socket;
use crate::{Identity, LinkError};

const PROTOCOL: &str = "Noise_XX_25519_ChaChaPoly_SHA256";
/// Mixed into the handshake, so that it fails with anything that frames its bytes differently.
const PROLOGUE: &[u8] = b"ferro link 2";
const SIGNATURE_DOMAIN: &[u8] = b"ferro static key:";
/// The longest honest message has 200 bytes. Stops a stranger from holding a buffer of 64 KiB.
const MAX_MESSAGE_BYTES: usize = 512;
const KEY_BYTES: usize = 32;
/// Ends the listener's payload if it offers AES-GCM, and then the dialler's if that takes it. No other payload has an
/// odd length.
const AES_MARK: u8 = 1;

/// A node's static key, and the proof that it belongs to the node's identity.
pub(crate) struct Credentials {
    key: X25519,
    /// The identity, and its signature over the static key.
    proof: Vec<u8>,
    /// The one that it wants.
    cipher: Cipher,
    sends_compact: bool,
}

/// What the other end has proven and said.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Remote {
    pub(crate) id: NodeId,
    pub(crate) pass_key: Option<PassKey>,
}

/// A caller's first message, on which nothing has been computed.
pub(crate) struct Opening(Vec<u8>);

impl Opening {
    pub(crate) async fn receive(socket: &mut Box<dyn Socket>) -> Result<Self, LinkError> {
        receive(socket).await.map(Self)
    }

    /// There is no key yet, so the payload follows the caller's in the clear.
    pub(crate) fn pass(&self) -> Option<Pass> {
        Pass::read(&mut Reader::new(self.0.get(KEY_BYTES..)?)).ok()
    }
}

impl Credentials {
    pub(crate) fn new(identity: &Identity, cipher: Cipher, sends_compact: bool) -> Self {
        let (mut secret, mut key) = ([0; KEY_BYTES], X25519::default());
        getrandom::fill(&mut secret).expect("the system has randomness");
        key.set(&secret);
        let signature = identity.sign(&[SIGNATURE_DOMAIN, key.pubkey()].concat());
        Self { key, proof: [&identity.id().0[..], &signature].concat(), cipher, sends_compact }
    }

    /// Shakes hands as the dialler. Anyone but `id` is hung up on before it learns who has called.
    pub(crate) async fn initiate(
        &self,
        mut socket: Box<dyn Socket>,
        id: NodeId,
        passes: Option<&PassMaker>,
    ) -> Result<(Remote, Channel), LinkError> {
        let (mut first, mut last) = (Vec::new(), self.proof.clone());
        if let Some(passes) = passes {
            passes.next_pass().write(&mut first);
            passes.key().write(&mut last);
        }
        let mut noise = Box::new(self.builder()?.build_initiator()?);
        send(&mut socket, &mut noise, &first).await?;
        let (remote, cipher) = self.identify(&mut noise, &receive(&mut socket).await?)?;
        if remote.id != id {
            return Err(LinkError::WrongIdentity);
        }
        send(&mut socket, &mut noise, &marked(&last, cipher)).await?;
        Ok((remote, Channel::new(socket, record_keys(&mut noise, cipher), self.sends_compact)))
    }

    /// Shakes hands with a caller, and says who it is.
    pub(crate) async fn respond(
        &self,
        mut socket: Box<dyn Socket>,
        opening: Opening,
    ) -> Result<(Remote, Channel), LinkError> {
        let mut noise = Box::new(self.builder()?.build_responder()?);
        noise.read_message(&opening.0, &mut [0; MAX_MESSAGE_BYTES])?;
        send(&mut socket, &mut noise, &marked(&self.proof, self.cipher)).await?;
        let (remote, cipher) = self.identify(&mut noise, &receive(&mut socket).await?)?;
        Ok((remote, Channel::new(socket, record_keys(&mut noise, cipher), self.sends_compact)))
    }

    /// Takes the message that carries the peer's static key, and checks whose key that is. Also returns the cipher
    /// that suits both ends.
    fn identify(
        &self,
        noise: &mut HandshakeState,
        message: &[u8],
    ) -> Result<(Remote, Cipher), LinkError> {
        let mut payload = [0; MAX_MESSAGE_BYTES];
        let len = noise.read_message(message, &mut payload)?;
        let proven = || {
            let mut reader = Reader::new(&payload[..len]);
            let (id, signature) =
                (reader.array().ok()?, Signature::from_bytes(&reader.array().ok()?));
            let signed = [SIGNATURE_DOMAIN, noise.get_remote_static()?].concat();
            VerifyingKey::from_bytes(&id).ok()?.verify_strict(&signed, &signature).ok()?;
            Some(Remote { id: NodeId(id), pass_key: PassKey::read(&mut reader).ok() })
        };
        let wants_aes = len % 2 == 1 && payload[len - 1] == AES_MARK;
        let cipher = if wants_aes { self.cipher } else { Cipher::ChaChaPoly };
        Ok((proven().ok_or(LinkError::WrongIdentity)?, cipher))
    }

    fn builder(&self) -> Result<Builder<'_>, snow::Error> {
        Builder::with_resolver(PROTOCOL.parse()?, Box::new(Primitives(self.key.clone())))
            .prologue(PROLOGUE)?
            .local_private_key(self.key.privkey())
    }
}

async fn send(
    socket: &mut Box<dyn Socket>,
    noise: &mut HandshakeState,
    payload: &[u8],
) -> Result<(), LinkError> {
    let mut bytes = vec![0; MAX_MESSAGE_BYTES];
    let len = noise.write_message(payload, &mut bytes[2..])?;
    bytes[..2].copy_from_slice(&(len as u16).to_be_bytes());
    socket.write_all(&bytes[..2 + len]).await?;
    Ok(socket.flush().await?)
}

async fn receive(socket: &mut Box<dyn Socket>) -> Result<Vec<u8>, LinkError> {
    let mut prefix = [0; 2];
    socket.read_exact(&mut prefix).await?;
    let len = usize::from(u16::from_be_bytes(prefix));
    if len > MAX_MESSAGE_BYTES {
        return Err(snow::Error::Input.into());
    }
    let mut message = vec![0; len];
    socket.read_exact(&mut message).await?;
    Ok(message)
}

fn marked(payload: &[u8], cipher: Cipher) -> Vec<u8> {
    payload.iter().copied().chain((cipher == Cipher::AesGcm).then_some(AES_MARK)).collect()
}

/// The keys of a finished handshake: for sealing, and for opening.
fn record_keys(noise: &mut HandshakeState, cipher: Cipher) -> [RecordKey; 2] {
    assert!(noise.is_handshake_finished(), "the keys are not final before that");
    let (forth, back) = noise.dangerously_get_raw_split();
    let secrets = if noise.is_initiator() { [forth, back] } else { [back, forth] };
    secrets.map(|secret| RecordKey::new(cipher, &secret))
}

/// `ring`'s primitives, and X25519, which `ring` offers only for keys that are used once. It holds
/// the static key, so that its public half is not computed again for every handshake.
struct Primitives(X25519);

impl CryptoResolver for Primitives {
    fn resolve_rng(&self) -> Option<Box<dyn Random>> {
        RingResolver.resolve_rng()
    }

    fn resolve_dh(&self, _: &DHChoice) -> Option<Box<dyn Dh>> {
        Some(Box::new(self.0.clone()))
    }

    fn resolve_hash(&self, choice: &HashChoice) -> Option<Box<dyn Hash>> {
        RingResolver.resolve_hash(choice)
    }

    fn resolve_cipher(&self, choice: &CipherChoice) -> Option<Box<dyn snow::types::Cipher>> {
        RingResolver.resolve_cipher(choice)
    }
}

#[derive(Clone)]
struct X25519 {
    secret: StaticSecret,
    public: [u8; KEY_BYTES],
}

impl Default for X25519 {
    fn default() -> Self {
        Self { secret: [0; KEY_BYTES].into(), public: [0; KEY_BYTES] }
    }
}

impl Dh for X25519 {
    fn name(&self) -> &'static str {
        "25519"
    }

    fn pub_len(&self) -> usize {
        KEY_BYTES
    }

    fn priv_len(&self) -> usize {
        KEY_BYTES
    }

    fn set(&mut self, secret: &[u8]) {
        // Both keys are our own, so the time that this comparison takes tells nobody anything.
        if secret != self.privkey() {
            self.secret = (*secret.first_chunk::<KEY_BYTES>().expect("it is a key")).into();
            self.public = x25519_dalek::PublicKey::from(&self.secret).to_bytes();
        }
    }

    fn generate(&mut self, rng: &mut dyn Random) -> Result<(), snow::Error> {
        let mut secret = [0; KEY_BYTES];
        rng.try_fill_bytes(&mut secret)?;
        self.set(&secret);
        Ok(())
    }

    fn pubkey(&self) -> &[u8] {
        &self.public
    }

    fn privkey(&self) -> &[u8] {
        self.secret.as_bytes()
    }

    fn dh(&self, public: &[u8], out: &mut [u8]) -> Result<(), snow::Error> {
        let public: [u8; KEY_BYTES] = *public.first_chunk().ok_or(snow::Error::Dh)?;
        out[..KEY_BYTES].copy_from_slice(self.secret.diffie_hellman(&public.into()).as_bytes());
        Ok(())
    }
}
