//! What Larkspur needs from a base ledger, and the stand-in service.
