//! A member's two secrets, those that are to replace them, and where they come from.

use std::{
    io,
    path::{Path, PathBuf},
    process::Command,
    time::Instant,
};

use larkspur_proof::{
    CertifyingKey, CertifyingSecret, Committee, Digest, MemberEntry, MemberId, PublicKey, Scheme,
    SecretKey, Share,
};
use larkspur_signer::{Certifier, RemoteKey};
use larkspur_store::key_file::{self, KeysError};
use serde::{Deserialize, Serialize};

use crate::{
    Config,
    command::{TIME_LIMIT, output_unless},
};

/// A member's secrets. It has no `Debug`, so that it cannot end up in a log.
#[derive(Clone, Serialize, Deserialize)]
#[serde(try_from = "KeyFile", into = "KeyFile")]
pub struct Keys {
    identity_seed: [u8; 32],
    certifying: Certifying,
    /// If these keys replace others: the identity key that the member had at first.
    first_identity: Option<PublicKey>,
}

#[derive(Clone)]
enum Certifying {
    Here { seed: [u8; 32], secret: CertifyingSecret },
    AtSigner(Certifier),
}

/// It has either `certifying_seed` or `signer`.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct KeyFile {
    identity_seed: Seed,
    certifying_seed: Option<Seed>,
    /// Absent for BLS, so that release 0.2.0 reads the file.
    certifying_scheme: Option<Scheme>,
    first_identity: Option<PublicKey>,
    signer: Option<RemoteKey>,
}

#[derive(Serialize, Deserialize)]
#[serde(transparent)]
struct Seed(#[serde(with = "hex")] [u8; 32]);

impl TryFrom<KeyFile> for Keys {
    type Error = &'static str;

    fn try_from(file: KeyFile) -> Result<Self, Self::Error> {
        let certifying = match (file.certifying_seed, file.certifying_scheme, file.signer) {
            (Some(Seed(seed)), scheme, None) => {
                let secret = CertifyingSecret::of_scheme(scheme.unwrap_or(Scheme::Bls), &seed);
                secret.ok().map(|secret| Certifying::Here { seed, secret })
            }
            (None, None, Some(remote)) => remote.certifier().ok().map(Certifying::AtSigner),
            _ => None,
        };
        let (identity_seed, first_identity) = (file.identity_seed.0, file.first_identity);
        let certifying = certifying.ok_or("it does not have one certifying key")?;
        Ok(Self { identity_seed, certifying, first_identity })
    }
}

impl From<Keys> for KeyFile {
    fn from(keys: Keys) -> Self {
        let scheme = Some(keys.scheme()).filter(|&it| it != Scheme::Bls);
        let (certifying_seed, certifying_scheme, signer) = match keys.certifying {
            Certifying::Here { seed, .. } => (Some(Seed(seed)), scheme, None),
            Certifying::AtSigner(certifier) => (None, None, Some(certifier.remote().clone())),
        };
        let (identity_seed, first_identity) = (Seed(keys.identity_seed), keys.first_identity);
        Self { identity_seed, certifying_seed, certifying_scheme, first_identity, signer }
    }
}

/// A member's number in one committee, and the keys that it has there.
pub struct Seat {
    /// The number.
    pub me: MemberId,
    /// The keys.
    pub keys: Keys,
}

/// A member's keys, and then any that are to replace them.
#[derive(Clone)]
pub struct KeyRing(Vec<Keys>);

impl KeyRing {
    /// Reads the keys from the files or the commands that `config` names.
    pub fn load(config: &Config) -> Result<Self, KeysError> {
        Self::load_unless(config, &|| false)
    }

    /// The same in a running member, which logs a failure and goes on with the keys that it has.
    pub(crate) fn load_again(config: &Config) -> Option<Self> {
        let began = Instant::now();
        let read = Self::load_unless(config, &|| began.elapsed() > TIME_LIMIT);
        read.inspect_err(|error| tracing::error!(%error, "cannot read the keys again")).ok()
    }

    /// The same, but it ends a command once `gives_up`.
    pub(crate) fn load_unless(
        config: &Config,
        gives_up: &dyn Fn() -> bool,
    ) -> Result<Self, KeysError> {
        let current = Keys::printed_by(&config.key_command, gives_up)
            .unwrap_or_else(|| Keys::load(&config.key));
        let path = Self::next_file(config);
        let next = Keys::printed_by(&config.next_key_command, gives_up);
        let next = next.or_else(|| path.exists().then(|| Keys::load(&path)));
        [current].into_iter().chain(next).collect::<Result<_, _>>().map(Self)
    }

    /// Where the keys are kept that are to replace those of `key`.
    pub fn next_file(config: &Config) -> PathBuf {
        config.key.with_added_extension("next")
    }

    /// The keys of `key` or `key_command`.
    pub fn current(&self) -> &Keys {
        &self.0[0]
    }

    /// The seat that any of the keys have in `committee`.
    pub fn seat_in(&self, committee: &Committee) -> Option<Seat> {
        self.0
            .iter()
            .find_map(|keys| Some(Seat { me: keys.member_in(committee)?, keys: keys.clone() }))
    }

    pub(crate) fn extend(&mut self, mut other: Self) {
        other.0.retain(|new| self.0.iter().all(|old| old.identity_seed != new.identity_seed));
        self.0.extend(other.0);
    }

    /// The number by which a store knows its owner in every epoch (W14). A member that joined later
    /// has one that no seat has, drawn from its first key.
    pub(crate) fn owner(&self, first: &Committee) -> MemberId {
        let seats = Committee::MAX_SIZE as u8;
        let drawn = seats + self.current().first_identity().0[0] % (u8::MAX - seats);
        self.current().first_seat(first).unwrap_or(MemberId(drawn))
    }
}

impl Keys {
    /// Fresh keys, from the operating system's randomness.
    pub fn generate() -> Self {
        Self::from_seeds(rand::random(), rand::random())
    }

    /// The keys for two secret random seeds.
    pub fn from_seeds(identity_seed: [u8; 32], certifying_seed: [u8; 32]) -> Self {
        let secret = CertifyingSecret::from_seed(&certifying_seed);
        let certifying = Certifying::Here { seed: certifying_seed, secret };
        Self { identity_seed, certifying, first_identity: None }
    }

    /// The keys of the same seeds, which certify in this scheme. It panics unless that is `bls` or `ml-dsa-65`.
    #[must_use]
    pub fn in_scheme(mut self, scheme: Scheme) -> Self {
        if let Certifying::Here { seed, secret } = &mut self.certifying {
            *secret = CertifyingSecret::of_scheme(scheme, seed).expect("it is one of the two");
        }
        self
    }

    /// The same identity, which certifies with a remote signer's key if one is given.
    #[must_use]
    pub fn at_signer(self, signer: Option<Certifier>) -> Self {
        Self { certifying: signer.map_or(self.certifying, Certifying::AtSigner), ..self }
    }

    /// The scheme of the certifying key.
    pub fn scheme(&self) -> Scheme {
        self.certifying_key().scheme()
    }

    /// Fresh keys for the same member, which open the same data.
    #[must_use]
    pub fn successor(&self) -> Self {
        Self::generate().in_scheme(self.scheme()).replacing(self)
    }

    /// These keys, as the successors of `old`.
    #[must_use]
    pub fn replacing(self, old: &Self) -> Self {
        Self { first_identity: Some(old.first_identity()), ..self }
    }

    /// The member's number in the network's first committee, whatever keys it has now.
    pub fn first_seat(&self, first: &Committee) -> Option<MemberId> {
        let Some(identity) = self.first_identity else { return self.member_in(first) };
        first.ids().find(|&id| first.member(id).is_some_and(|it| it.identity_key == identity))
    }

    fn first_identity(&self) -> PublicKey {
        self.first_identity.unwrap_or_else(|| self.identity().public())
    }

    /// The text of a key file.
    pub fn secret_text(&self) -> String {
        toml::to_string(self).expect("strings are valid TOML")
    }

    /// Runs a command, if there is one. What it writes to stderr goes to this process's.
    fn printed_by(
        command: &[String],
        gives_up: &dyn Fn() -> bool,
    ) -> Option<Result<Self, KeysError>> {
        let (program, arguments) = command.split_first()?;
        let run = || {
            let output = output_unless(Command::new(program).args(arguments), gives_up)?;
            if !output.status.success() {
                return Err(io::Error::other(output.status.to_string()));
            }
            toml::from_slice(&output.stdout)
                .map_err(|_| io::Error::other("it did not print a key file"))
        };
        Some(run().map_err(|error| KeysError::Command(program.clone(), error)))
    }

    /// Writes a new file that only its owner can read. It never replaces one.
    pub fn save(&self, path: &Path) -> Result<(), KeysError> {
        key_file::create(path, &self.secret_text())
    }

    /// Reads a key file, unless every user can.
    pub fn load(path: &Path) -> Result<Self, KeysError> {
        toml::from_slice(&key_file::read(path)?)
            .map_err(|_| KeysError::Malformed(path.to_owned(), "a member's key file"))
    }

    /// The seed of the identity key, for the TLS library.
    pub fn identity_seed(&self) -> &[u8; 32] {
        &self.identity_seed
    }

    /// Authenticates links, bundles and votes.
    pub fn identity(&self) -> SecretKey {
        SecretKey::from_seed(&self.identity_seed)
    }

    /// Signs headers, unless that key is at a remote signer.
    pub fn certifying(&self) -> Option<CertifyingSecret> {
        let Certifying::Here { secret, .. } = &self.certifying else { return None };
        Some(secret.clone())
    }

    /// That remote signer.
    pub fn signer(&self) -> Option<&Certifier> {
        let Certifying::AtSigner(certifier) = &self.certifying else { return None };
        Some(certifier)
    }

    /// The public half of the certifying key.
    pub fn certifying_key(&self) -> CertifyingKey {
        match &self.certifying {
            Certifying::Here { secret, .. } => secret.public(),
            Certifying::AtSigner(certifier) => certifier.key().clone(),
        }
    }

    /// A share over a header's message, wherever the key is. No rule of the protocol guards this.
    pub async fn share(&self, message: &Digest) -> Result<Share, larkspur_signer::Error> {
        match &self.certifying {
            Certifying::Here { secret, .. } => Ok(secret.share(message)),
            Certifying::AtSigner(certifier) => certifier.share(message).await,
        }
    }

    /// What the operator publishes for the committee file.
    pub fn entry(
        &self,
        name: impl Into<String>,
        peer_address: impl Into<String>,
        url: impl Into<String>,
    ) -> MemberEntry {
        let possession = match &self.certifying {
            Certifying::Here { secret, .. } => secret.prove_possession(),
            Certifying::AtSigner(certifier) => certifier.possession(),
        };
        MemberEntry {
            name: name.into(),
            identity_key: self.identity().public(),
            certifying_key: self.certifying_key(),
            possession,
            peer_address: peer_address.into(),
            url: url.into(),
        }
    }

    /// The member that has both of these keys, if the committee has one.
    pub fn member_in(&self, committee: &Committee) -> Option<MemberId> {
        let ours = (self.identity().public(), self.certifying_key());
        let is_ours =
            |entry: &MemberEntry| (entry.identity_key, entry.certifying_key.clone()) == ours;
        committee.ids().find(|&id| committee.member(id).is_some_and(is_ours))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn keys_read_back() {
        let dir = tempfile::tempdir().unwrap();
        let (path, keys) = (dir.path().join("member.key"), Keys::generate());
        keys.save(&path).unwrap();
        assert_eq!(Keys::load(&path).unwrap().entry("a", "b", "c"), keys.entry("a", "b", "c"));
    }
}
