# PT16: Python dropped an attribute that had a default in its class

Found by an independent test of the Python SDK. The comparison after a round trip left out every attribute whose name the class had too. It also overlooked the items of a dataclass that is a list, and an optional enum whose value is `None`.

**Fix.** It leaves out only what a descriptor works out again, and the other two are read back.

**Test.** `test_what_a_dataclass_holds_beside_its_fields_is_not_dropped`.
