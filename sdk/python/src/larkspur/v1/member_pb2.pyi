from larkspur.v1 import common_pb2 as _common_pb2
from google.protobuf.internal import containers as _containers
from google.protobuf.internal import enum_type_wrapper as _enum_type_wrapper
from google.protobuf import descriptor as _descriptor
from google.protobuf import message as _message
from collections.abc import Iterable as _Iterable, Mapping as _Mapping
from typing import ClassVar as _ClassVar, Optional as _Optional, Union as _Union

DESCRIPTOR: _descriptor.FileDescriptor

class CertificateKind(int, metaclass=_enum_type_wrapper.EnumTypeWrapper):
    __slots__ = ()
    CERTIFICATE_KIND_EARLY: _ClassVar[CertificateKind]
    CERTIFICATE_KIND_FINAL: _ClassVar[CertificateKind]
CERTIFICATE_KIND_EARLY: CertificateKind
CERTIFICATE_KIND_FINAL: CertificateKind

class HeaderRequest(_message.Message):
    __slots__ = ("height", "with_checkpoint")
    HEIGHT_FIELD_NUMBER: _ClassVar[int]
    WITH_CHECKPOINT_FIELD_NUMBER: _ClassVar[int]
    height: int
    with_checkpoint: bool
    def __init__(self, height: _Optional[int] = ..., with_checkpoint: _Optional[bool] = ...) -> None: ...

class HeaderResponse(_message.Message):
    __slots__ = ("certified_header", "checkpoint")
    CERTIFIED_HEADER_FIELD_NUMBER: _ClassVar[int]
    CHECKPOINT_FIELD_NUMBER: _ClassVar[int]
    certified_header: bytes
    checkpoint: bytes
    def __init__(self, certified_header: _Optional[bytes] = ..., checkpoint: _Optional[bytes] = ...) -> None: ...

class OpeningRequest(_message.Message):
    __slots__ = ("view", "rival")
    VIEW_FIELD_NUMBER: _ClassVar[int]
    RIVAL_FIELD_NUMBER: _ClassVar[int]
    view: int
    rival: bytes
    def __init__(self, view: _Optional[int] = ..., rival: _Optional[bytes] = ...) -> None: ...

class OpeningResponse(_message.Message):
    __slots__ = ("opening",)
    OPENING_FIELD_NUMBER: _ClassVar[int]
    opening: bytes
    def __init__(self, opening: _Optional[bytes] = ...) -> None: ...

class AncestorRequest(_message.Message):
    __slots__ = ("height", "descendant")
    HEIGHT_FIELD_NUMBER: _ClassVar[int]
    DESCENDANT_FIELD_NUMBER: _ClassVar[int]
    height: int
    descendant: bytes
    def __init__(self, height: _Optional[int] = ..., descendant: _Optional[bytes] = ...) -> None: ...

class AncestorResponse(_message.Message):
    __slots__ = ("ancestor",)
    ANCESTOR_FIELD_NUMBER: _ClassVar[int]
    ancestor: bytes
    def __init__(self, ancestor: _Optional[bytes] = ...) -> None: ...

class TimeoutsRequest(_message.Message):
    __slots__ = ("view", "height")
    VIEW_FIELD_NUMBER: _ClassVar[int]
    HEIGHT_FIELD_NUMBER: _ClassVar[int]
    view: int
    height: int
    def __init__(self, view: _Optional[int] = ..., height: _Optional[int] = ...) -> None: ...

class TimeoutsResponse(_message.Message):
    __slots__ = ("tc",)
    TC_FIELD_NUMBER: _ClassVar[int]
    tc: bytes
    def __init__(self, tc: _Optional[bytes] = ...) -> None: ...

class SubmitRequest(_message.Message):
    __slots__ = ("transactions", "token", "certificate")
    TRANSACTIONS_FIELD_NUMBER: _ClassVar[int]
    TOKEN_FIELD_NUMBER: _ClassVar[int]
    CERTIFICATE_FIELD_NUMBER: _ClassVar[int]
    transactions: _containers.RepeatedScalarFieldContainer[bytes]
    token: str
    certificate: CertificateKind
    def __init__(self, transactions: _Optional[_Iterable[bytes]] = ..., token: _Optional[str] = ..., certificate: _Optional[_Union[CertificateKind, str]] = ...) -> None: ...

class SubmitResponse(_message.Message):
    __slots__ = ("confirmed", "refused")
    CONFIRMED_FIELD_NUMBER: _ClassVar[int]
    REFUSED_FIELD_NUMBER: _ClassVar[int]
    confirmed: _containers.RepeatedCompositeFieldContainer[ConfirmedInBatch]
    refused: _containers.RepeatedCompositeFieldContainer[Refused]
    def __init__(self, confirmed: _Optional[_Iterable[_Union[ConfirmedInBatch, _Mapping]]] = ..., refused: _Optional[_Iterable[_Union[Refused, _Mapping]]] = ...) -> None: ...

class ConfirmedInBatch(_message.Message):
    __slots__ = ("certified_header", "entries")
    CERTIFIED_HEADER_FIELD_NUMBER: _ClassVar[int]
    ENTRIES_FIELD_NUMBER: _ClassVar[int]
    certified_header: bytes
    entries: _containers.RepeatedCompositeFieldContainer[Confirmed]
    def __init__(self, certified_header: _Optional[bytes] = ..., entries: _Optional[_Iterable[_Union[Confirmed, _Mapping]]] = ...) -> None: ...

class Confirmed(_message.Message):
    __slots__ = ("number", "entry", "path")
    NUMBER_FIELD_NUMBER: _ClassVar[int]
    ENTRY_FIELD_NUMBER: _ClassVar[int]
    PATH_FIELD_NUMBER: _ClassVar[int]
    number: int
    entry: int
    path: bytes
    def __init__(self, number: _Optional[int] = ..., entry: _Optional[int] = ..., path: _Optional[bytes] = ...) -> None: ...

class Refused(_message.Message):
    __slots__ = ("numbers", "refusal")
    NUMBERS_FIELD_NUMBER: _ClassVar[int]
    REFUSAL_FIELD_NUMBER: _ClassVar[int]
    numbers: _containers.RepeatedScalarFieldContainer[int]
    refusal: _common_pb2.Refusal
    def __init__(self, numbers: _Optional[_Iterable[int]] = ..., refusal: _Optional[_Union[_common_pb2.Refusal, _Mapping]] = ...) -> None: ...

class LookupResponse(_message.Message):
    __slots__ = ("preconfirmation",)
    PRECONFIRMATION_FIELD_NUMBER: _ClassVar[int]
    preconfirmation: bytes
    def __init__(self, preconfirmation: _Optional[bytes] = ...) -> None: ...

class StatusRequest(_message.Message):
    __slots__ = ()
    def __init__(self) -> None: ...

class MemberStatus(_message.Message):
    __slots__ = ("member", "fingerprint", "refusing", "voting", "view", "leader", "certified_header", "final_round", "oldest_height", "in_flight", "connected", "epoch", "release", "protocol", "standby", "plan", "plan_submitted", "plan_connected", "abstaining", "awaited_height", "round_trips_ms", "slow_peers", "slow_leaders", "owed_batches", "signer_down")
    MEMBER_FIELD_NUMBER: _ClassVar[int]
    FINGERPRINT_FIELD_NUMBER: _ClassVar[int]
    REFUSING_FIELD_NUMBER: _ClassVar[int]
    VOTING_FIELD_NUMBER: _ClassVar[int]
    VIEW_FIELD_NUMBER: _ClassVar[int]
    LEADER_FIELD_NUMBER: _ClassVar[int]
    CERTIFIED_HEADER_FIELD_NUMBER: _ClassVar[int]
    FINAL_ROUND_FIELD_NUMBER: _ClassVar[int]
    OLDEST_HEIGHT_FIELD_NUMBER: _ClassVar[int]
    IN_FLIGHT_FIELD_NUMBER: _ClassVar[int]
    CONNECTED_FIELD_NUMBER: _ClassVar[int]
    EPOCH_FIELD_NUMBER: _ClassVar[int]
    RELEASE_FIELD_NUMBER: _ClassVar[int]
    PROTOCOL_FIELD_NUMBER: _ClassVar[int]
    STANDBY_FIELD_NUMBER: _ClassVar[int]
    PLAN_FIELD_NUMBER: _ClassVar[int]
    PLAN_SUBMITTED_FIELD_NUMBER: _ClassVar[int]
    PLAN_CONNECTED_FIELD_NUMBER: _ClassVar[int]
    ABSTAINING_FIELD_NUMBER: _ClassVar[int]
    AWAITED_HEIGHT_FIELD_NUMBER: _ClassVar[int]
    ROUND_TRIPS_MS_FIELD_NUMBER: _ClassVar[int]
    SLOW_PEERS_FIELD_NUMBER: _ClassVar[int]
    SLOW_LEADERS_FIELD_NUMBER: _ClassVar[int]
    OWED_BATCHES_FIELD_NUMBER: _ClassVar[int]
    SIGNER_DOWN_FIELD_NUMBER: _ClassVar[int]
    member: int
    fingerprint: bytes
    refusing: _common_pb2.Refusal
    voting: bool
    view: int
    leader: int
    certified_header: bytes
    final_round: bytes
    oldest_height: int
    in_flight: int
    connected: _containers.RepeatedScalarFieldContainer[int]
    epoch: int
    release: str
    protocol: int
    standby: str
    plan: bytes
    plan_submitted: bool
    plan_connected: _containers.RepeatedScalarFieldContainer[int]
    abstaining: bool
    awaited_height: int
    round_trips_ms: _containers.RepeatedScalarFieldContainer[int]
    slow_peers: _containers.RepeatedScalarFieldContainer[int]
    slow_leaders: _containers.RepeatedScalarFieldContainer[int]
    owed_batches: int
    signer_down: bool
    def __init__(self, member: _Optional[int] = ..., fingerprint: _Optional[bytes] = ..., refusing: _Optional[_Union[_common_pb2.Refusal, _Mapping]] = ..., voting: _Optional[bool] = ..., view: _Optional[int] = ..., leader: _Optional[int] = ..., certified_header: _Optional[bytes] = ..., final_round: _Optional[bytes] = ..., oldest_height: _Optional[int] = ..., in_flight: _Optional[int] = ..., connected: _Optional[_Iterable[int]] = ..., epoch: _Optional[int] = ..., release: _Optional[str] = ..., protocol: _Optional[int] = ..., standby: _Optional[str] = ..., plan: _Optional[bytes] = ..., plan_submitted: _Optional[bool] = ..., plan_connected: _Optional[_Iterable[int]] = ..., abstaining: _Optional[bool] = ..., awaited_height: _Optional[int] = ..., round_trips_ms: _Optional[_Iterable[int]] = ..., slow_peers: _Optional[_Iterable[int]] = ..., slow_leaders: _Optional[_Iterable[int]] = ..., owed_batches: _Optional[int] = ..., signer_down: _Optional[bool] = ...) -> None: ...
