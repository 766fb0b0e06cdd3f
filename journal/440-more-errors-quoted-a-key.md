# 440: More errors quoted a key

**How it showed.** An independent tester gave a key file to `load --trace` and to `init --topology`, and the error printed the secret. [Journal 376](376-a-quoted-key-and-replaced-files.md) had fixed only `--config`.
We then gave six kinds of file to eleven commands, and found three more ways:

- A schedule of faults quoted its fields too.
- The JSON parser quoted the leading digits of a hexadecimal key as a number, for a committee file or an entry.
- The PEM parser printed a whole TLS key, as bytes in decimal, if the file had lost its line breaks. That takes no wrong file name.

**Fix.** An error names the line and the field, and quotes neither. A file that does not begin a JSON object never reaches that parser. The PEM parser's errors are replaced by our own.
The event log and the audit's three files follow the same rules, with no test of their own.

**Test.** `no_command_quotes_a_key_file_that_it_is_given_by_mistake`, in which 16 of the 66 errors had the secret before.

**Cost.** A mistake in a table is no longer shown, only located.
