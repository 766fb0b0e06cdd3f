//! A block's contents as they go to disk (S10).
//!
//! A block's *first body* has the block, its round, and each bundle or else its manifest. Payloads that
//! are written later go in *further bodies*, which have the block again and only those bundles.

use bytes::{Buf, Bytes};
use larkspur_proof::{Domain, Error, FinalRound, Inbox, codec::Codec};

use crate::{Block, BlockId, Body, Contents};

const FURTHER_DOMAIN: Domain = Domain::new("larkspur/further-body/v1");
/// These stand in a bundle's place. A bundle begins with its lane, which is neither.
const MANIFEST_FOLLOWS: u8 = 0xff;
const ELSEWHERE: u8 = 0xfe;

impl Contents {
    /// The first body of a derivable block. Each place is a part of its own, after the head.
    pub fn body(&self, id: BlockId) -> Body {
        let mut head = self.block().to_bytes();
        self.inbox().cloned().write(&mut head);
        let places = self.manifests().enumerate().map(|(place, manifest)| {
            self.bundle(place).map(|bundle| bundle.bytes().clone()).unwrap_or_else(|| {
                let mut bytes = vec![MANIFEST_FOLLOWS];
                manifest.write(&mut bytes);
                bytes.into()
            })
        });
        let parts = [Bytes::from(head)].into_iter().chain(places).collect();
        Body { height: id.height, key: id.digest, parts }
    }

    /// A further body, with the bundles that are here and not in `earlier`. `None` if there is none.
    pub fn body_beyond(&self, id: BlockId, earlier: &Self) -> Option<Body> {
        let places = 0..self.block().bundles.len();
        let new = places.map(|at| self.bundle(at).filter(|_| earlier.bundle(at).is_none()));
        let new = Vec::from_iter(new);
        new.iter().any(Option::is_some).then(|| {
            let mut head = self.block().to_bytes();
            None::<Inbox>.write(&mut head);
            let mut named = id.digest.to_bytes();
            named.extend(new.iter().map(|it| u8::from(it.is_some())));
            let elsewhere = Bytes::from_static(&[ELSEWHERE]);
            let places = new.iter().map(|it| it.map_or(&elsewhere, |it| it.bytes()).clone());
            let parts = [Bytes::from(head)].into_iter().chain(places).collect();
            Body { height: id.height, key: FURTHER_DOMAIN.hash(&named), parts }
        })
    }

    /// A further body with all the bundles that are here. `None` if there is none.
    pub fn payloads_as_body(&self, id: BlockId) -> Option<Body> {
        self.body_beyond(id, &Self::new(self.block().clone())?)
    }

    /// The signed round that a body absorbs, if [`Self::body`] has just made it.
    pub fn round_of(body: &Body) -> Option<FinalRound> {
        let head = &mut body.parts.first()?.clone();
        Block::read(head).ok()?;
        // An inbox begins with its round.
        Codec::read(head).ok()?
    }

    /// The reverse of [`Self::body`] and of [`Self::body_beyond`]. The body is a first one if its key is
    /// the block's digest.
    pub fn from_body(body: &Body) -> Result<Self, Error> {
        const WRONG: Error = Error::Malformed("a body does not match its block");
        let mut input = Bytes::from(body.parts.concat());
        let mut contents = Self::new(Codec::read(&mut input)?).ok_or(WRONG)?;
        if let Some(inbox) = Codec::read(&mut input)? {
            contents.fill_inbox(&inbox);
        }
        for place in 0..contents.block().bundles.len() {
            let tag = input.first().copied().filter(|&it| it >= ELSEWHERE);
            input.advance(tag.is_some().into());
            match tag {
                None => _ = contents.fill(place, &Codec::read(&mut input)?),
                Some(ELSEWHERE) => {}
                Some(_) => _ = contents.fill_manifest(place, &Codec::read(&mut input)?),
            }
        }
        let id = contents.block().id();
        let matches = match body.key == id.digest {
            true => contents.is_derivable(),
            false => contents.payloads_as_body(id).is_some_and(|it| it.key == body.key),
        };
        if matches { Ok(contents) } else { Err(WRONG) }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use larkspur_proof::{Digest, Round, fixtures::Fixture};

    use super::*;
    use crate::ChainState;

    #[test]
    fn a_body_gives_up_the_signed_round_that_its_block_absorbs() {
        let fixture = Fixture::new(4);
        let inbox = fixture.log().round(Round(1), 1, Digest::ZERO, vec![fixture.transaction(0, 9)]);
        let genesis = ChainState::genesis(&fixture.committee).ballot;
        for round in [None, Some(inbox.round.clone())] {
            let block = Block {
                view: genesis.view_after(),
                parent: genesis.block,
                views_ended: genesis.views_ended,
                log_time_ms: 1,
                round: round.clone().map(|round| round.header),
                bundles: Vec::new(),
                recovery_nonces: Default::default(),
                tc: None,
                plan: None,
            };
            let (id, mut contents) = (block.id(), Contents::new(Arc::new(block)).unwrap());
            contents.fill_inbox(&Arc::new(inbox.clone()));
            assert_eq!(Contents::round_of(&contents.body(id)), round);
        }
    }
}
