//! The formats under attack, against plain definitions, and pinned to the published vectors.

mod attacks;
mod copies;
mod early;
mod encodings;
mod entries;
mod epochs;
mod evidence;
mod exposure;
mod forgeries;
mod merkle;
mod on_chain;
mod plans;
mod restart;
mod support;
mod vectors;
