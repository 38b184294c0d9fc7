//! How a connection begins: each end proves that it knows the pool's secret, without sending it, and the
//! box confirms that it is the one that the server dialled.
//!
//! ```text
//! both    hello: "PPOOLBOX" | version u16 | tls u8 | pool id [16] | nonce [16]    the same in every version
//! both    the TLS handshake, if the pool uses TLS
//! server  length u8 | the address that it dialled | proof("server")
//! box     verdict u8 | boot id u64 | region bytes u64 | scratch bytes u64 | lease slots u32 | flags u8 | window u16
//!         | proof("box")                                                          all zeros: wrong secret
//! ```
//!
//! A proof is `HMAC-SHA256(secret, label | transcript)`. The transcript is all that came before the proof:
//! the server's hello, the box's hello, a key exported from the TLS session, and the fields above. The keys
//! that sign the connection's frames are made in the same way, under labels of their own.
//!
//! Anybody can pass these messages on between a server and a box. Two rules make that useless:
//!
//! - The frame keys are never sent, so a relay can neither send a frame of its own nor forge a reply.
//! - The address is covered by the proofs, so a relay cannot pass one box off as another.

use std::io;

use aws_lc_rs::hmac;
use bytes::{Buf, BufMut};
use tokio::io::{AsyncReadExt, AsyncWriteExt};

use super::mac::{Key, Signer, Verifier};
use super::stream::Stream;
use crate::pool_file::{PoolFile, Secret};
use crate::wire::{self, BootId, Greeting};

pub(super) const MAGIC: &[u8; 8] = b"PPOOLBOX";
const HELLO_BYTES: usize = 43;
const WELCOME_BYTES: usize = 39;
const PROOF_BYTES: usize = 32;
/// The verdict, the welcome and the proof.
const ANSWER_BYTES: usize = 1 + WELCOME_BYTES + PROOF_BYTES;

const VERDICT_WELCOME: u8 = 1;
const VERDICT_OTHER_BOX: u8 = 2;

const FLAG_ON_DISK: u8 = 1;
const FLAG_BY_RDMA: u8 = 2;

// No label is the start of another, so no proof or key can stand in for another.
const SERVER_PROOF: &[u8] = b"server";
const BOX_PROOF: &[u8] = b"box";
const REQUEST_KEY: &[u8] = b"requests";
const REPLY_KEY: &[u8] = b"replies";

const OTHER_SECRET: &str = "it has another secret; give both ends the same pool file, and restart the one \
                            that had the wrong file";

/// What a box tells a server that it lets in.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Welcome {
    pub greeting: Greeting,
    /// How many frames the server should leave unanswered before it holds verbs back.
    pub window: u16,
    /// The box serves no frames. The connection leads to its [agent](crate::rdma).
    pub by_rdma: bool,
}

impl Welcome {
    fn encode(&self, out: &mut Vec<u8>) {
        out.put_u64_le(self.greeting.boot.0);
        out.put_u64_le(self.greeting.region_bytes);
        out.put_u64_le(self.greeting.scratch_bytes);
        out.put_u64_le(self.greeting.bulk_bytes);
        out.put_u32_le(self.greeting.lease_slots);
        out.put_u8(u8::from(self.greeting.on_disk) * FLAG_ON_DISK + u8::from(self.by_rdma) * FLAG_BY_RDMA);
        out.put_u16_le(self.window);
    }

    fn decode(mut fields: &[u8]) -> Welcome {
        let greeting = Greeting {
            boot: BootId(fields.get_u64_le()),
            region_bytes: fields.get_u64_le(),
            scratch_bytes: fields.get_u64_le(),
            bulk_bytes: fields.get_u64_le(),
            lease_slots: fields.get_u32_le(),
            on_disk: fields[0] & FLAG_ON_DISK != 0,
        };
        let by_rdma = fields.get_u8() & FLAG_BY_RDMA != 0;
        Welcome { greeting, window: fields.get_u16_le(), by_rdma }
    }
}

#[derive(Debug, thiserror::Error)]
pub(super) enum Failure {
    #[error(transparent)]
    Io(#[from] io::Error),
    /// What is wrong with the peer, and what an operator should do about it.
    #[error("{0}")]
    Rejected(String),
}

fn require(condition: bool, reason: impl Into<String>) -> Result<(), Failure> {
    if condition { Ok(()) } else { Err(Failure::Rejected(reason.into())) }
}

#[derive(Clone, Copy)]
pub(super) enum Role {
    Server,
    Box,
}

/// What both ends take from the pool file.
pub(super) struct Credentials {
    pool: [u8; 16],
    secret: hmac::Key,
    former_secret: Option<hmac::Key>,
    tls: bool,
}

impl Credentials {
    pub fn new(pool: &PoolFile) -> Credentials {
        let key = |secret: &Secret| hmac::Key::new(hmac::HMAC_SHA256, secret.as_bytes());
        Credentials {
            pool: pool.id_digest(),
            secret: key(&pool.secret),
            former_secret: pool.former_secret.as_ref().map(key),
            tls: pool.tls.is_some(),
        }
    }

    /// What to try on a box that has not been given the new secret yet.
    pub fn former(&self) -> Option<Credentials> {
        Some(Credentials { secret: self.former_secret.clone()?, former_secret: None, ..*self })
    }

    pub async fn exchange_hellos(
        &self,
        stream: &mut dyn Stream,
        role: Role,
    ) -> Result<Handshake<'_>, Failure> {
        let nonce = rand::random::<[u8; 16]>();
        let ours =
            [&MAGIC[..], &wire::VERSION.to_le_bytes(), &[self.tls.into()], &self.pool, &nonce].concat();
        send(stream, &ours).await?;
        let theirs = receive(stream, HELLO_BYTES).await?;
        self.check_hello(&theirs)?;
        let transcript = match role {
            Role::Server => [ours, theirs].concat(),
            Role::Box => [theirs, ours].concat(),
        };
        let other_secret = self.former_secret.as_ref().filter(|_| matches!(role, Role::Box));
        Ok(Handshake { secret: &self.secret, other_secret, transcript })
    }

    /// This only makes for good error messages. Nothing in a hello is proved yet.
    fn check_hello(&self, hello: &[u8]) -> Result<(), Failure> {
        require(hello.starts_with(MAGIC), "it speaks another protocol; check the address")?;
        let mut fields = &hello[MAGIC.len()..];
        let version = fields.get_u16_le();
        let tls = fields.get_u8() != 0;
        require(
            version == wire::VERSION,
            format!("it speaks wire version {version}, not {}; run one release everywhere", wire::VERSION),
        )?;
        require(
            fields.starts_with(&self.pool),
            "it is not one of this pool's, as it has another pool id; check the address and the pool file",
        )?;
        require(tls == self.tls, "only one end is set up for TLS; give both the same pool file")
    }
}

/// A handshake whose hellos have been exchanged.
pub(super) struct Handshake<'a> {
    secret: &'a hmac::Key,
    /// A box goes on with this one, if the server has used it.
    other_secret: Option<&'a hmac::Key>,
    transcript: Vec<u8>,
}

impl Handshake<'_> {
    /// Makes the proofs good for one TLS session only.
    pub fn bind_to_tls(&mut self, exported_key: [u8; 32]) {
        self.transcript.extend(exported_key);
    }

    /// The server's part. `address` is the box's name as the pool knows it, before any look-up in DNS.
    pub async fn finish_as_server(
        mut self,
        stream: &mut dyn Stream,
        address: &str,
    ) -> Result<(Welcome, Signer, Verifier), Failure> {
        let length = u8::try_from(address.len()).map_err(|_| {
            Failure::Rejected("its address is over 255 bytes long; use a shorter name".into())
        })?;
        send(stream, &self.with_proof(SERVER_PROOF, &[&[length], address.as_bytes()].concat())).await?;

        let answer = receive(stream, ANSWER_BYTES).await?;
        let fields = self.check_proof(BOX_PROOF, &answer)?;
        require(
            fields[0] == VERDICT_WELCOME,
            format!(
                "the box that answered goes by another address; find out what listens at or forwards \
                 {address}, and if it is the right box, start it with `--advertise {address}`"
            ),
        )?;
        let welcome = Welcome::decode(&fields[1..]);
        Ok((welcome, Signer::new(&self.key(REQUEST_KEY)), Verifier::new(&self.key(REPLY_KEY))))
    }

    /// The box's part. `answers_to` is asked about the address that the server dialled, and only once the
    /// server has proved that it knows the secret.
    pub async fn finish_as_box(
        mut self,
        stream: &mut dyn Stream,
        welcome: Welcome,
        answers_to: impl FnOnce(&str) -> bool,
    ) -> Result<(Signer, Verifier), Failure> {
        let mut request = receive(stream, 1).await?;
        request.extend(receive(stream, usize::from(request[0]) + PROOF_BYTES).await?);
        let address = match self.check_proof(SERVER_PROOF, &request) {
            Ok(fields) => String::from_utf8_lossy(&fields[1..]),
            Err(failure) => {
                // Without an answer the server would take a wrong secret for an outage.
                send(stream, &[0; ANSWER_BYTES]).await?;
                return Err(failure);
            }
        };

        let is_ours = answers_to(&address);
        let mut fields = vec![if is_ours { VERDICT_WELCOME } else { VERDICT_OTHER_BOX }];
        welcome.encode(&mut fields);
        send(stream, &self.with_proof(BOX_PROOF, &fields)).await?;
        require(is_ours, format!("it dialled {address}, which is not this box"))?;
        Ok((Signer::new(&self.key(REPLY_KEY)), Verifier::new(&self.key(REQUEST_KEY))))
    }

    /// Adds `fields` to the transcript, and returns them followed by their proof.
    fn with_proof(&mut self, label: &[u8], fields: &[u8]) -> Vec<u8> {
        self.transcript.extend(fields);
        [fields, hmac::sign(self.secret, &self.labelled(label)).as_ref()].concat()
    }

    /// The reverse of [`Self::with_proof`]: returns the fields of `message`, if its proof is right.
    fn check_proof<'m>(&mut self, label: &[u8], message: &'m [u8]) -> Result<&'m [u8], Failure> {
        let (fields, proof) = message.split_at(message.len() - PROOF_BYTES);
        self.transcript.extend(fields);
        let proved = self.labelled(label);
        let mut secrets = [self.secret].into_iter().chain(self.other_secret);
        let secret = secrets.find(|secret| hmac::verify(secret, &proved, proof).is_ok());
        self.secret = secret.ok_or_else(|| Failure::Rejected(OTHER_SECRET.into()))?;
        Ok(fields)
    }

    fn key(&self, label: &[u8]) -> Key {
        *hmac::sign(self.secret, &self.labelled(label)).as_ref().first_chunk().expect("SHA-256 has 32 bytes")
    }

    fn labelled(&self, label: &[u8]) -> Vec<u8> {
        [label, &self.transcript].concat()
    }
}

async fn send(stream: &mut dyn Stream, bytes: &[u8]) -> io::Result<()> {
    stream.write_all(bytes).await?;
    stream.flush().await
}

async fn receive(stream: &mut dyn Stream, length: usize) -> io::Result<Vec<u8>> {
    let mut bytes = vec![0; length];
    stream.read_exact(&mut bytes).await?;
    Ok(bytes)
}
