"""The Larkspur sequencer: sign, submit with failover, and verify offline."""

from typing import TYPE_CHECKING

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
    Invalid,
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
from ._order import Order
from ._ordered import OrderedStream
from ._pages import Page
from ._restart import RestartWindow
from ._stream import Token
from ._submit import Confirmed, Outcome, Refused, Unknown
from ._transaction import RemoteKey, SenderKey, Transaction
from ._verifier import Paid, UpperBound, Verifier
from ._wallet import UPGRADE, Lapsed, Payment, UnknownPayment, Wallet

__all__ = [
    "AbsenceProof",
    "Batch",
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
    "Lapsed",
    "LarkspurError",
    "Member",
    "NotYetKnown",
    "Opening",
    "Options",
    "Order",
    "OrderedStream",
    "Outcome",
    "Page",
    "Paid",
    "Parameters",
    "Payment",
    "Position",
    "Preconfirmation",
    "Refusal",
    "Refused",
    "RemoteKey",
    "RestartWindow",
    "Retry",
    "SafetyViolation",
    "SenderKey",
    "Settled",
    "SettlementProof",
    "Token",
    "Transaction",
    "Unknown",
    "UnknownPayment",
    "UpperBound",
    "Verdict",
    "Verifier",
    "Wallet",
]

if not TYPE_CHECKING:

    def __getattr__(name: str) -> object:
        """Tells an older program how to upgrade."""
        if name in ("Cancelled", "DamagedWallet", "KeyReused"):
            raise ImportError(f"{name} is gone, as {UPGRADE}")
        raise AttributeError(f"module 'larkspur' has no attribute {name!r}")
