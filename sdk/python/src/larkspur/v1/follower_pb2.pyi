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
