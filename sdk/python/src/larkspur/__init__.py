"""The Larkspur sequencer: sign, submit with failover, and verify offline."""

from . import _fork as _fork
from ._chain import (
    Batch,
    CertificateKind,
    CertifiedHeader,
    ConfirmedHeader,
    Header,
    Preconfirmation,
)
from ._client import Client
from ._committee import Committee, Contract, Member, Parameters
from ._encoding import Position
from ._epochs import ClosingProof, Committees
from ._errors import (
    DamagedWallet,
    Invalid,
    KeyReused,
    LarkspurError,
    Refusal,
    Retry,
    SafetyViolation,
)
from ._evidence import Claim, Conflict, Evidence, Opening, Verdict
from ._excerpt import Excerpt
from ._ledger import (
    AbsenceProof,
    Dead,
    Fate,
    FinalRound,
    ForcedProof,
    ForcedReceipt,
    Inbox,
    InclusionStatus,
    NotYetKnown,
    Settled,
    SettlementProof,
)
from ._members import Options
from ._ordered import OrderedStream
from ._stream import Token
from ._submit import Confirmed, Outcome, Refused, Unknown
from ._transaction import SenderKey, Transaction
from ._verifier import Paid, UpperBound, Verifier
from ._wallet import Cancelled, Payment, Wallet

__all__ = [
    "AbsenceProof",
    "Batch",
    "Cancelled",
    "CertificateKind",
    "CertifiedHeader",
    "Claim",
    "Client",
    "ClosingProof",
    "Committee",
    "Committees",
    "Confirmed",
    "ConfirmedHeader",
    "Conflict",
    "Contract",
    "DamagedWallet",
    "Dead",
    "Evidence",
    "Excerpt",
    "Fate",
    "FinalRound",
    "ForcedProof",
    "ForcedReceipt",
    "Header",
    "Inbox",
    "InclusionStatus",
    "Invalid",
    "KeyReused",
    "LarkspurError",
    "Member",
    "NotYetKnown",
    "Opening",
    "Options",
    "OrderedStream",
    "Outcome",
    "Paid",
    "Parameters",
    "Payment",
    "Position",
    "Preconfirmation",
    "Refusal",
    "Refused",
    "Retry",
    "SafetyViolation",
    "SenderKey",
    "Settled",
    "SettlementProof",
    "Token",
    "Transaction",
    "Unknown",
    "UpperBound",
    "Verdict",
    "Verifier",
    "Wallet",
]
