# PT7: Python erased an unknown field when the guard itself failed

Found by an independent test of the Python SDK. The guard took any error to mean that nobody could have read the value. It also failed on a default that cannot be stored, and on a byte order mark.

**Fix.** Only a failure of `decode` means that. The value is then dumped field by field, and all fields within a part that cannot be dumped count as lost.

**Test.** `test_an_unknown_field_is_found_in_all_that_can_be_read`.
