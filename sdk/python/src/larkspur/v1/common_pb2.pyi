from google.protobuf import descriptor as _descriptor
from google.protobuf import message as _message
from collections.abc import Mapping as _Mapping
from typing import ClassVar as _ClassVar, Optional as _Optional, Union as _Union

DESCRIPTOR: _descriptor.FileDescriptor

class Position(_message.Message):
    __slots__ = ("round", "offset")
    ROUND_FIELD_NUMBER: _ClassVar[int]
    OFFSET_FIELD_NUMBER: _ClassVar[int]
    round: int
    offset: int
    def __init__(self, round: _Optional[int] = ..., offset: _Optional[int] = ...) -> None: ...

class Refusal(_message.Message):
    __slots__ = ("code", "message", "retry_after_ms")
    CODE_FIELD_NUMBER: _ClassVar[int]
    MESSAGE_FIELD_NUMBER: _ClassVar[int]
    RETRY_AFTER_MS_FIELD_NUMBER: _ClassVar[int]
    code: str
    message: str
    retry_after_ms: int
    def __init__(self, code: _Optional[str] = ..., message: _Optional[str] = ..., retry_after_ms: _Optional[int] = ...) -> None: ...

class LookupRequest(_message.Message):
    __slots__ = ("id", "position")
    ID_FIELD_NUMBER: _ClassVar[int]
    POSITION_FIELD_NUMBER: _ClassVar[int]
    id: bytes
    position: Position
    def __init__(self, id: _Optional[bytes] = ..., position: _Optional[_Union[Position, _Mapping]] = ...) -> None: ...

class FollowRequest(_message.Message):
    __slots__ = ("height", "position", "headers_only", "stride")
    HEIGHT_FIELD_NUMBER: _ClassVar[int]
    POSITION_FIELD_NUMBER: _ClassVar[int]
    HEADERS_ONLY_FIELD_NUMBER: _ClassVar[int]
    STRIDE_FIELD_NUMBER: _ClassVar[int]
    height: int
    position: Position
    headers_only: bool
    stride: int
    def __init__(self, height: _Optional[int] = ..., position: _Optional[_Union[Position, _Mapping]] = ..., headers_only: _Optional[bool] = ..., stride: _Optional[int] = ...) -> None: ...

class FollowResponse(_message.Message):
    __slots__ = ("batch", "certified_header", "final_round", "batch_part")
    BATCH_FIELD_NUMBER: _ClassVar[int]
    CERTIFIED_HEADER_FIELD_NUMBER: _ClassVar[int]
    FINAL_ROUND_FIELD_NUMBER: _ClassVar[int]
    BATCH_PART_FIELD_NUMBER: _ClassVar[int]
    batch: bytes
    certified_header: bytes
    final_round: bytes
    batch_part: bytes
    def __init__(self, batch: _Optional[bytes] = ..., certified_header: _Optional[bytes] = ..., final_round: _Optional[bytes] = ..., batch_part: _Optional[bytes] = ...) -> None: ...
