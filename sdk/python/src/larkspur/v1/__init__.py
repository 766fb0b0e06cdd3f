"""Generated from the .proto files by `UPDATE_PROTO=1 ./test.sh`."""
