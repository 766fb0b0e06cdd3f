from larkspur.v1 import common_pb2 as _common_pb2
from google.protobuf.internal import containers as _containers
from google.protobuf import descriptor as _descriptor
from google.protobuf import message as _message
from collections.abc import Iterable as _Iterable, Mapping as _Mapping
from typing import ClassVar as _ClassVar, Optional as _Optional, Union as _Union

DESCRIPTOR: _descriptor.FileDescriptor

class FollowSendersRequest(_message.Message):
    __slots__ = ("feed", "senders")
    FEED_FIELD_NUMBER: _ClassVar[int]
    SENDERS_FIELD_NUMBER: _ClassVar[int]
    feed: _common_pb2.FollowRequest
    senders: _containers.RepeatedScalarFieldContainer[bytes]
    def __init__(self, feed: _Optional[_Union[_common_pb2.FollowRequest, _Mapping]] = ..., senders: _Optional[_Iterable[bytes]] = ...) -> None: ...

class FindEntriesRequest(_message.Message):
    __slots__ = ("senders", "since_ms", "until_ms", "height")
    SENDERS_FIELD_NUMBER: _ClassVar[int]
    SINCE_MS_FIELD_NUMBER: _ClassVar[int]
    UNTIL_MS_FIELD_NUMBER: _ClassVar[int]
    HEIGHT_FIELD_NUMBER: _ClassVar[int]
    senders: _containers.RepeatedScalarFieldContainer[bytes]
    since_ms: int
    until_ms: int
    height: int
    def __init__(self, senders: _Optional[_Iterable[bytes]] = ..., since_ms: _Optional[int] = ..., until_ms: _Optional[int] = ..., height: _Optional[int] = ...) -> None: ...

class EntriesPage(_message.Message):
    __slots__ = ("excerpts", "next_height", "searched_until_ms", "is_last", "certified_header")
    EXCERPTS_FIELD_NUMBER: _ClassVar[int]
    NEXT_HEIGHT_FIELD_NUMBER: _ClassVar[int]
    SEARCHED_UNTIL_MS_FIELD_NUMBER: _ClassVar[int]
    IS_LAST_FIELD_NUMBER: _ClassVar[int]
    CERTIFIED_HEADER_FIELD_NUMBER: _ClassVar[int]
    excerpts: _containers.RepeatedScalarFieldContainer[bytes]
    next_height: int
    searched_until_ms: int
    is_last: bool
    certified_header: bytes
    def __init__(self, excerpts: _Optional[_Iterable[bytes]] = ..., next_height: _Optional[int] = ..., searched_until_ms: _Optional[int] = ..., is_last: _Optional[bool] = ..., certified_header: _Optional[bytes] = ...) -> None: ...
