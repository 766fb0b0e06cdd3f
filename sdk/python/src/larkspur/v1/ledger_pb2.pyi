from larkspur.v1 import common_pb2 as _common_pb2
from google.protobuf.internal import containers as _containers
from google.protobuf import descriptor as _descriptor
from google.protobuf import message as _message
from collections.abc import Iterable as _Iterable, Mapping as _Mapping
from typing import ClassVar as _ClassVar, Optional as _Optional, Union as _Union

DESCRIPTOR: _descriptor.FileDescriptor

class PostRequest(_message.Message):
    __slots__ = ("batches", "newest_height", "declined_height")
    BATCHES_FIELD_NUMBER: _ClassVar[int]
    NEWEST_HEIGHT_FIELD_NUMBER: _ClassVar[int]
    DECLINED_HEIGHT_FIELD_NUMBER: _ClassVar[int]
    batches: _containers.RepeatedScalarFieldContainer[bytes]
    newest_height: int
    declined_height: int
    def __init__(self, batches: _Optional[_Iterable[bytes]] = ..., newest_height: _Optional[int] = ..., declined_height: _Optional[int] = ...) -> None: ...

class PostResponse(_message.Message):
    __slots__ = ("status", "repeats", "catching_up", "assigned_from", "assigned_count")
    STATUS_FIELD_NUMBER: _ClassVar[int]
    REPEATS_FIELD_NUMBER: _ClassVar[int]
    CATCHING_UP_FIELD_NUMBER: _ClassVar[int]
    ASSIGNED_FROM_FIELD_NUMBER: _ClassVar[int]
    ASSIGNED_COUNT_FIELD_NUMBER: _ClassVar[int]
    status: LedgerStatus
    repeats: int
    catching_up: bool
    assigned_from: int
    assigned_count: int
    def __init__(self, status: _Optional[_Union[LedgerStatus, _Mapping]] = ..., repeats: _Optional[int] = ..., catching_up: _Optional[bool] = ..., assigned_from: _Optional[int] = ..., assigned_count: _Optional[int] = ...) -> None: ...

class ForceRequest(_message.Message):
    __slots__ = ("transaction",)
    TRANSACTION_FIELD_NUMBER: _ClassVar[int]
    transaction: bytes
    def __init__(self, transaction: _Optional[bytes] = ...) -> None: ...

class ForceResponse(_message.Message):
    __slots__ = ("receipt", "settlement_proof")
    RECEIPT_FIELD_NUMBER: _ClassVar[int]
    SETTLEMENT_PROOF_FIELD_NUMBER: _ClassVar[int]
    receipt: bytes
    settlement_proof: bytes
    def __init__(self, receipt: _Optional[bytes] = ..., settlement_proof: _Optional[bytes] = ...) -> None: ...

class RoundsRequest(_message.Message):
    __slots__ = ("from_round",)
    FROM_ROUND_FIELD_NUMBER: _ClassVar[int]
    from_round: int
    def __init__(self, from_round: _Optional[int] = ...) -> None: ...

class RoundsResponse(_message.Message):
    __slots__ = ("inbox",)
    INBOX_FIELD_NUMBER: _ClassVar[int]
    inbox: bytes
    def __init__(self, inbox: _Optional[bytes] = ...) -> None: ...

class ReadRequest(_message.Message):
    __slots__ = ("from_height", "count")
    FROM_HEIGHT_FIELD_NUMBER: _ClassVar[int]
    COUNT_FIELD_NUMBER: _ClassVar[int]
    from_height: int
    count: int
    def __init__(self, from_height: _Optional[int] = ..., count: _Optional[int] = ...) -> None: ...

class ReadResponse(_message.Message):
    __slots__ = ("batch",)
    BATCH_FIELD_NUMBER: _ClassVar[int]
    batch: bytes
    def __init__(self, batch: _Optional[bytes] = ...) -> None: ...

class Standing(_message.Message):
    __slots__ = ("settlement_proof", "forced_proof", "receipt", "preconfirmation")
    SETTLEMENT_PROOF_FIELD_NUMBER: _ClassVar[int]
    FORCED_PROOF_FIELD_NUMBER: _ClassVar[int]
    RECEIPT_FIELD_NUMBER: _ClassVar[int]
    PRECONFIRMATION_FIELD_NUMBER: _ClassVar[int]
    settlement_proof: bytes
    forced_proof: bytes
    receipt: bytes
    preconfirmation: bytes
    def __init__(self, settlement_proof: _Optional[bytes] = ..., forced_proof: _Optional[bytes] = ..., receipt: _Optional[bytes] = ..., preconfirmation: _Optional[bytes] = ...) -> None: ...

class SettleRequest(_message.Message):
    __slots__ = ("heights",)
    HEIGHTS_FIELD_NUMBER: _ClassVar[int]
    heights: _containers.RepeatedScalarFieldContainer[int]
    def __init__(self, heights: _Optional[_Iterable[int]] = ...) -> None: ...

class SettleResponse(_message.Message):
    __slots__ = ("final_round", "header_paths")
    FINAL_ROUND_FIELD_NUMBER: _ClassVar[int]
    HEADER_PATHS_FIELD_NUMBER: _ClassVar[int]
    final_round: bytes
    header_paths: _containers.RepeatedScalarFieldContainer[bytes]
    def __init__(self, final_round: _Optional[bytes] = ..., header_paths: _Optional[_Iterable[bytes]] = ...) -> None: ...

class AbsenceRequest(_message.Message):
    __slots__ = ("transaction",)
    TRANSACTION_FIELD_NUMBER: _ClassVar[int]
    transaction: bytes
    def __init__(self, transaction: _Optional[bytes] = ...) -> None: ...

class AbsenceResponse(_message.Message):
    __slots__ = ("proof",)
    PROOF_FIELD_NUMBER: _ClassVar[int]
    proof: bytes
    def __init__(self, proof: _Optional[bytes] = ...) -> None: ...

class LedgerStatusRequest(_message.Message):
    __slots__ = ()
    def __init__(self) -> None: ...

class LedgerStatus(_message.Message):
    __slots__ = ("posted_height", "final_round", "settled_ahead", "round_ms", "damaged_from", "damaged_count", "assigning", "awaited_height", "committee_file_version")
    POSTED_HEIGHT_FIELD_NUMBER: _ClassVar[int]
    FINAL_ROUND_FIELD_NUMBER: _ClassVar[int]
    SETTLED_AHEAD_FIELD_NUMBER: _ClassVar[int]
    ROUND_MS_FIELD_NUMBER: _ClassVar[int]
    DAMAGED_FROM_FIELD_NUMBER: _ClassVar[int]
    DAMAGED_COUNT_FIELD_NUMBER: _ClassVar[int]
    ASSIGNING_FIELD_NUMBER: _ClassVar[int]
    AWAITED_HEIGHT_FIELD_NUMBER: _ClassVar[int]
    COMMITTEE_FILE_VERSION_FIELD_NUMBER: _ClassVar[int]
    posted_height: int
    final_round: bytes
    settled_ahead: int
    round_ms: int
    damaged_from: int
    damaged_count: int
    assigning: bool
    awaited_height: int
    committee_file_version: int
    def __init__(self, posted_height: _Optional[int] = ..., final_round: _Optional[bytes] = ..., settled_ahead: _Optional[int] = ..., round_ms: _Optional[int] = ..., damaged_from: _Optional[int] = ..., damaged_count: _Optional[int] = ..., assigning: _Optional[bool] = ..., awaited_height: _Optional[int] = ..., committee_file_version: _Optional[int] = ...) -> None: ...

class Signed(_message.Message):
    __slots__ = ("final_round", "receipt", "complete", "start_number")
    FINAL_ROUND_FIELD_NUMBER: _ClassVar[int]
    RECEIPT_FIELD_NUMBER: _ClassVar[int]
    COMPLETE_FIELD_NUMBER: _ClassVar[int]
    START_NUMBER_FIELD_NUMBER: _ClassVar[int]
    final_round: bytes
    receipt: bytes
    complete: bool
    start_number: bytes
    def __init__(self, final_round: _Optional[bytes] = ..., receipt: _Optional[bytes] = ..., complete: _Optional[bool] = ..., start_number: _Optional[bytes] = ...) -> None: ...

class Excerpt(_message.Message):
    __slots__ = ("final_rounds", "signed_slots")
    FINAL_ROUNDS_FIELD_NUMBER: _ClassVar[int]
    SIGNED_SLOTS_FIELD_NUMBER: _ClassVar[int]
    final_rounds: _containers.RepeatedScalarFieldContainer[bytes]
    signed_slots: _containers.RepeatedScalarFieldContainer[bytes]
    def __init__(self, final_rounds: _Optional[_Iterable[bytes]] = ..., signed_slots: _Optional[_Iterable[bytes]] = ...) -> None: ...

class Wanted(_message.Message):
    __slots__ = ("round", "slot")
    ROUND_FIELD_NUMBER: _ClassVar[int]
    SLOT_FIELD_NUMBER: _ClassVar[int]
    round: int
    slot: _common_pb2.Position
    def __init__(self, round: _Optional[int] = ..., slot: _Optional[_Union[_common_pb2.Position, _Mapping]] = ...) -> None: ...

class WitnessRequest(_message.Message):
    __slots__ = ("seen", "certified_header", "wait", "wanted", "excerpt", "draft", "keeps_drafts", "known_posted")
    SEEN_FIELD_NUMBER: _ClassVar[int]
    CERTIFIED_HEADER_FIELD_NUMBER: _ClassVar[int]
    WAIT_FIELD_NUMBER: _ClassVar[int]
    WANTED_FIELD_NUMBER: _ClassVar[int]
    EXCERPT_FIELD_NUMBER: _ClassVar[int]
    DRAFT_FIELD_NUMBER: _ClassVar[int]
    KEEPS_DRAFTS_FIELD_NUMBER: _ClassVar[int]
    KNOWN_POSTED_FIELD_NUMBER: _ClassVar[int]
    seen: Signed
    certified_header: bytes
    wait: bool
    wanted: Wanted
    excerpt: Excerpt
    draft: bytes
    keeps_drafts: bool
    known_posted: bytes
    def __init__(self, seen: _Optional[_Union[Signed, _Mapping]] = ..., certified_header: _Optional[bytes] = ..., wait: _Optional[bool] = ..., wanted: _Optional[_Union[Wanted, _Mapping]] = ..., excerpt: _Optional[_Union[Excerpt, _Mapping]] = ..., draft: _Optional[bytes] = ..., keeps_drafts: _Optional[bool] = ..., known_posted: _Optional[bytes] = ...) -> None: ...

class WitnessResponse(_message.Message):
    __slots__ = ("newest", "disowned", "posted_header", "excerpt", "wanted", "draft", "clock_ms", "disowning")
    NEWEST_FIELD_NUMBER: _ClassVar[int]
    DISOWNED_FIELD_NUMBER: _ClassVar[int]
    POSTED_HEADER_FIELD_NUMBER: _ClassVar[int]
    EXCERPT_FIELD_NUMBER: _ClassVar[int]
    WANTED_FIELD_NUMBER: _ClassVar[int]
    DRAFT_FIELD_NUMBER: _ClassVar[int]
    CLOCK_MS_FIELD_NUMBER: _ClassVar[int]
    DISOWNING_FIELD_NUMBER: _ClassVar[int]
    newest: Signed
    disowned: bool
    posted_header: bytes
    excerpt: Excerpt
    wanted: Wanted
    draft: bytes
    clock_ms: int
    disowning: bytes
    def __init__(self, newest: _Optional[_Union[Signed, _Mapping]] = ..., disowned: _Optional[bool] = ..., posted_header: _Optional[bytes] = ..., excerpt: _Optional[_Union[Excerpt, _Mapping]] = ..., wanted: _Optional[_Union[Wanted, _Mapping]] = ..., draft: _Optional[bytes] = ..., clock_ms: _Optional[int] = ..., disowning: _Optional[bytes] = ...) -> None: ...
