//! Canonical, fixed-layout encoding: big-endian integers, no padding, no trailing bytes.

use bytes::{Buf, Bytes};

use crate::Error;

/// A value with exactly one encoding.
pub trait Codec: Sized {
    /// Appends the encoding to `out`.
    fn write(&self, out: &mut Vec<u8>);

    /// Takes one value off the front of `input`.
    fn read(input: &mut Bytes) -> Result<Self, Error>;

    /// The encoding.
    fn to_bytes(&self) -> Vec<u8> {
        let mut out = Vec::new();
        self.write(&mut out);
        out
    }

    /// Decodes a value that must fill `input`.
    fn from_bytes(input: impl Into<Bytes>) -> Result<Self, Error> {
        let mut input = input.into();
        let value = Self::read(&mut input)?;
        if input.is_empty() { Ok(value) } else { Err(Error::Malformed("trailing bytes")) }
    }
}

const TRUNCATED: Error = Error::Malformed("truncated");

/// Takes `len` bytes off the front of `input`, without copying them.
pub fn take(input: &mut Bytes, len: usize) -> Result<Bytes, Error> {
    if len <= input.len() { Ok(input.split_to(len)) } else { Err(TRUNCATED) }
}

/// Reads a format's version byte.
pub fn expect_version(input: &mut Bytes, format: &'static str, expected: u8) -> Result<(), Error> {
    match u8::read(input)? {
        found if found == expected => Ok(()),
        found => Err(Error::Version { format, found, expected }),
    }
}

impl<const N: usize> Codec for [u8; N] {
    fn write(&self, out: &mut Vec<u8>) {
        out.extend_from_slice(self);
    }

    fn read(input: &mut Bytes) -> Result<Self, Error> {
        let array = *input.first_chunk().ok_or(TRUNCATED)?;
        input.advance(N);
        Ok(array)
    }
}

macro_rules! integer_codec {
    ($($int:ty),*) => {$(
        impl Codec for $int {
            fn write(&self, out: &mut Vec<u8>) {
                out.extend_from_slice(&self.to_be_bytes());
            }

            fn read(input: &mut Bytes) -> Result<Self, Error> {
                Codec::read(input).map(Self::from_be_bytes)
            }
        }
    )*};
}
integer_codec!(u8, u16, u32, u64, u128);

impl Codec for bool {
    fn write(&self, out: &mut Vec<u8>) {
        out.push(u8::from(*self));
    }

    fn read(input: &mut Bytes) -> Result<Self, Error> {
        match u8::read(input)? {
            0 => Ok(false),
            1 => Ok(true),
            _ => Err(Error::Malformed("a flag is neither 0 nor 1")),
        }
    }
}

/// A flag, then the value if the flag is 1.
impl<T: Codec> Codec for Option<T> {
    fn write(&self, out: &mut Vec<u8>) {
        self.is_some().write(out);
        if let Some(value) = self {
            value.write(out);
        }
    }

    fn read(input: &mut Bytes) -> Result<Self, Error> {
        bool::read(input)?.then(|| T::read(input)).transpose()
    }
}

/// A `u32` count, then the items. Memory grows with the items read, never with the count claimed.
impl<T: Codec> Codec for Vec<T> {
    fn write(&self, out: &mut Vec<u8>) {
        write_list(self, out);
    }

    fn read(input: &mut Bytes) -> Result<Self, Error> {
        let count = u32::read(input)? as usize;
        let mut items = Vec::with_capacity(count.min(input.len() / size_of::<T>().max(1)));
        for _ in 0..count {
            items.push(T::read(input)?);
        }
        Ok(items)
    }
}

/// Appends the encoding of a `Vec` with these items.
pub fn write_list<T: Codec>(items: &[T], out: &mut Vec<u8>) {
    length(items.len()).write(out);
    items.iter().for_each(|item| item.write(out));
}

/// A `u32` length, then the bytes.
impl Codec for Bytes {
    fn write(&self, out: &mut Vec<u8>) {
        length(self.len()).write(out);
        out.extend_from_slice(self);
    }

    fn read(input: &mut Bytes) -> Result<Self, Error> {
        let len = u32::read(input)?;
        take(input, len as usize)
    }
}

impl<T: Codec> Codec for std::sync::Arc<T> {
    fn write(&self, out: &mut Vec<u8>) {
        T::write(self, out);
    }

    fn read(input: &mut Bytes) -> Result<Self, Error> {
        T::read(input).map(Self::new)
    }
}

/// The length of something that we built ourselves, and so know to be bounded.
pub fn length(len: usize) -> u32 {
    u32::try_from(len).expect("every encoded collection is bounded")
}

/// Implements [`Codec`] for a struct as the named fields, one after another.
#[macro_export]
macro_rules! codec_of_fields {
    ($name:ident { $($field:tt),* $(,)? }) => {
        impl $crate::codec::Codec for $name {
            fn write(&self, out: &mut Vec<u8>) {
                $($crate::codec::Codec::write(&self.$field, out);)*
            }

            fn read(input: &mut ::bytes::Bytes) -> Result<Self, $crate::Error> {
                Ok(Self { $($field: $crate::codec::Codec::read(input)?),* })
            }
        }
    };
}

/// Implements [`Codec`] for a file: four letters, a version, then the named fields.
macro_rules! file_of_fields {
    ($name:ident, $magic:literal, $version:literal, $format:literal, { $($field:ident),* }) => {
        impl $crate::codec::Codec for $name {
            fn write(&self, out: &mut Vec<u8>) {
                out.extend_from_slice($magic);
                out.push($version);
                $($crate::codec::Codec::write(&self.$field, out);)*
            }

            fn read(input: &mut bytes::Bytes) -> Result<Self, $crate::Error> {
                if $crate::codec::take(input, 4)? != $magic[..] {
                    return Err($crate::Error::Malformed(concat!("this is not ", $format)));
                }
                $crate::codec::expect_version(input, $format, $version)?;
                Ok(Self { $($field: $crate::codec::Codec::read(input)?),* })
            }
        }
    };
}

/// As [`file_of_fields`], for a file that the ledger has signed. Its version is one higher if any of
/// the named signatures is long, so that an older verifier does not call it a forgery.
macro_rules! ledger_file_of_fields {
    (
        $name:ident, $magic:literal, $version:literal, $format:literal,
        { $($field:ident),* }, [$($($signature:ident).+),+]
    ) => {
        impl $name {
            fn version(&self) -> u8 {
                $version + u8::from($(self.$($signature).+.is_long())||+)
            }
        }

        impl $crate::codec::Codec for $name {
            fn write(&self, out: &mut Vec<u8>) {
                out.extend_from_slice($magic);
                out.push(self.version());
                $($crate::codec::Codec::write(&self.$field, out);)*
            }

            fn read(input: &mut bytes::Bytes) -> Result<Self, $crate::Error> {
                if $crate::codec::take(input, 4)? != $magic[..] {
                    return Err($crate::Error::Malformed(concat!("this is not ", $format)));
                }
                let found = <u8 as $crate::codec::Codec>::read(input)?;
                let wrong = |expected| $crate::Error::Version { format: $format, found, expected };
                if !($version..=$version + 1).contains(&found) {
                    return Err(wrong($version + 1));
                }
                let file = Self { $($field: $crate::codec::Codec::read(input)?),* };
                if found == file.version() { Ok(file) } else { Err(wrong(file.version())) }
            }
        }
    };
}

/// Declares a fixed-size byte string that people and JSON see as hexadecimal.
macro_rules! byte_string {
    ($(#[$doc:meta])* $name:ident, $len:literal) => {
        $(#[$doc])*
        #[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
        pub struct $name(pub [u8; $len]);

        $crate::codec_of_fields!($name { 0 });

        impl std::fmt::Display for $name {
            fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
                f.write_str(&hex::encode(self.0))
            }
        }

        impl std::fmt::Debug for $name {
            fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
                std::fmt::Display::fmt(self, f)
            }
        }

        impl std::str::FromStr for $name {
            type Err = $crate::Error;

            fn from_str(text: &str) -> Result<Self, Self::Err> {
                let expected = concat!("expected ", $len, " bytes in hexadecimal");
                hex::FromHex::from_hex(text).map(Self).map_err(|_| Self::Err::Malformed(expected))
            }
        }

        $crate::codec::serde_as_text!($name);
    };
}

macro_rules! serde_as_text {
    ($name:ident) => {
        impl serde::Serialize for $name {
            fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
                serializer.collect_str(self)
            }
        }

        impl<'de> serde::Deserialize<'de> for $name {
            fn deserialize<D: serde::Deserializer<'de>>(input: D) -> Result<Self, D::Error> {
                String::deserialize(input)?.parse().map_err(serde::de::Error::custom)
            }
        }
    };
}

pub(crate) use {byte_string, file_of_fields, ledger_file_of_fields, serde_as_text};
