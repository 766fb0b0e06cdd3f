from google.protobuf import descriptor as _descriptor
from google.protobuf import message as _message
from typing import ClassVar as _ClassVar, Optional as _Optional

DESCRIPTOR: _descriptor.FileDescriptor

class ClosingsRequest(_message.Message):
    __slots__ = ("after",)
    AFTER_FIELD_NUMBER: _ClassVar[int]
    after: int
    def __init__(self, after: _Optional[int] = ...) -> None: ...

class ClosingsResponse(_message.Message):
    __slots__ = ("closing_proofs",)
    CLOSING_PROOFS_FIELD_NUMBER: _ClassVar[int]
    closing_proofs: bytes
    def __init__(self, closing_proofs: _Optional[bytes] = ...) -> None: ...

class OfferRequest(_message.Message):
    __slots__ = ("closing_proof", "settlement")
    CLOSING_PROOF_FIELD_NUMBER: _ClassVar[int]
    SETTLEMENT_FIELD_NUMBER: _ClassVar[int]
    closing_proof: bytes
    settlement: bytes
    def __init__(self, closing_proof: _Optional[bytes] = ..., settlement: _Optional[bytes] = ...) -> None: ...

class OfferResponse(_message.Message):
    __slots__ = ("epoch",)
    EPOCH_FIELD_NUMBER: _ClassVar[int]
    epoch: int
    def __init__(self, epoch: _Optional[int] = ...) -> None: ...

class PlanRequest(_message.Message):
    __slots__ = ("plan",)
    PLAN_FIELD_NUMBER: _ClassVar[int]
    plan: bytes
    def __init__(self, plan: _Optional[bytes] = ...) -> None: ...

class CheckPlanResponse(_message.Message):
    __slots__ = ()
    def __init__(self) -> None: ...

class SubmitPlanResponse(_message.Message):
    __slots__ = ()
    def __init__(self) -> None: ...

class PrepareResponse(_message.Message):
    __slots__ = ("nonce",)
    NONCE_FIELD_NUMBER: _ClassVar[int]
    nonce: bytes
    def __init__(self, nonce: _Optional[bytes] = ...) -> None: ...
