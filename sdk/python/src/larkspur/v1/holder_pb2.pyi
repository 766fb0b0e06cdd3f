from google.protobuf.internal import containers as _containers
from google.protobuf import descriptor as _descriptor
from google.protobuf import message as _message
from collections.abc import Iterable as _Iterable
from typing import ClassVar as _ClassVar, Optional as _Optional

DESCRIPTOR: _descriptor.FileDescriptor

class PartsRequest(_message.Message):
    __slots__ = ("height", "numbers")
    HEIGHT_FIELD_NUMBER: _ClassVar[int]
    NUMBERS_FIELD_NUMBER: _ClassVar[int]
    height: int
    numbers: _containers.RepeatedScalarFieldContainer[int]
    def __init__(self, height: _Optional[int] = ..., numbers: _Optional[_Iterable[int]] = ...) -> None: ...

class PartsResponse(_message.Message):
    __slots__ = ("held", "parts")
    HELD_FIELD_NUMBER: _ClassVar[int]
    PARTS_FIELD_NUMBER: _ClassVar[int]
    held: _containers.RepeatedScalarFieldContainer[int]
    parts: bytes
    def __init__(self, held: _Optional[_Iterable[int]] = ..., parts: _Optional[bytes] = ...) -> None: ...

class BundlesRequest(_message.Message):
    __slots__ = ("height", "block")
    HEIGHT_FIELD_NUMBER: _ClassVar[int]
    BLOCK_FIELD_NUMBER: _ClassVar[int]
    height: int
    block: bytes
    def __init__(self, height: _Optional[int] = ..., block: _Optional[bytes] = ...) -> None: ...

class BundlesResponse(_message.Message):
    __slots__ = ("bundles",)
    BUNDLES_FIELD_NUMBER: _ClassVar[int]
    bundles: bytes
    def __init__(self, bundles: _Optional[bytes] = ...) -> None: ...
