use larkspur_client::{Excerpt, Senders};
use larkspur_proof::{SecretKey, TransactionDraft, Via, codec::Codec, fixtures::Fixture};

#[test]
fn any_choice_of_entries_decodes_to_their_own_paths() {
    let fixture = Fixture::new(4);
    let (network, key) =
        (fixture.committee.network(), |slot: u8| SecretKey::from_seed(&[slot; 32]));
    let draft = TransactionDraft { network, via: Via::Either, expiry_ms: 1, salt: 0, payload: b"" };
    for count in 0..10 {
        let batch =
            fixture.log().append(1, (0..count).map(|slot| draft.sign(&key(slot))).collect());
        for chosen in 0..1u32 << count {
            let slots = (0..count).filter(|slot| chosen >> slot & 1 == 1).chain([99]);
            let excerpt =
                Excerpt::of(&batch, &Senders::new(slots.map(|it| key(it).public())).unwrap());
            assert_eq!(excerpt.positions().count(), chosen.count_ones() as usize);
            let mut bytes = excerpt.to_bytes();
            assert_eq!(Excerpt::from_bytes(bytes.clone()).as_ref(), Ok(&excerpt));
            let first_salt_at = batch.certified.to_bytes().len() + 4 + 4 + 50;
            if let Some(salt) = bytes.get_mut(first_salt_at) {
                *salt ^= 1;
                assert!(Excerpt::from_bytes(bytes).is_err());
            }
        }
    }
}
