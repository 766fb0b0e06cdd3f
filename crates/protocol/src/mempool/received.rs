//! A bundle as a member has it: whole, or only its manifest (J1).

use std::sync::Arc;

use larkspur_chain::{Bundle, BundleRef, Manifest};

#[derive(Clone)]
pub enum Received {
    Whole(Arc<Bundle>),
    Manifest(Arc<Manifest>),
}

impl Received {
    pub fn name(&self) -> &BundleRef {
        self.manifest().name()
    }

    pub fn manifest(&self) -> &Arc<Manifest> {
        match self {
            Self::Whole(bundle) => bundle.manifest(),
            Self::Manifest(manifest) => manifest,
        }
    }

    pub fn whole(&self) -> Option<&Arc<Bundle>> {
        if let Self::Whole(bundle) = self { Some(bundle) } else { None }
    }

    /// Takes the payloads from another copy of the same bundle, and says whether they are new. A name
    /// covers its member's signature, so they need no verifying.
    pub fn complete(&mut self, other: &Self) -> bool {
        let is_new =
            self.whole().is_none() && other.whole().is_some() && self.name() == other.name();
        if is_new {
            *self = other.clone();
        }
        is_new
    }
}
