//! Every attack by name: the simulator's, and those that only a real process can make.

use clap::ValueEnum;
use larkspur_sim::Attack;

use crate::{engine::ClientAttack, floods::Flood, poster::PosterAttack};

/// One value of `--attack`.
#[derive(Clone, Copy)]
pub enum Named {
    Protocol(Attack),
    Clients(ClientAttack),
    Flood(Flood),
    Poster(PosterAttack),
}

/// Each attack with its name and its description.
pub fn all() -> impl Iterator<Item = (String, String, Named)> {
    of(Named::Protocol).chain(of(Named::Clients)).chain(of(Named::Flood)).chain(of(Named::Poster))
}

fn of<T: ValueEnum + 'static>(
    named: fn(T) -> Named,
) -> impl Iterator<Item = (String, String, Named)> {
    T::value_variants().iter().map(move |attack| {
        let value = attack.to_possible_value().expect("no attack is hidden");
        let description = value.get_help().map(ToString::to_string).unwrap_or_default();
        (value.get_name().into(), description, named(attack.clone()))
    })
}

pub fn parse(name: &str) -> Result<Named, &'static str> {
    let found = all().find(|(known, ..)| known == name);
    found.map(|(.., named)| named).ok_or("no such attack; --list prints their names")
}

/// The table that ends `--help`.
pub fn help() -> String {
    let rows = all().map(|(name, description, _)| format!("\n  {name:<21}{description}"));
    format!("Attacks:{}", String::from_iter(rows))
}
