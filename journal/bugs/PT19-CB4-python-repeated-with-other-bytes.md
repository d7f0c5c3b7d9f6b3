# PT19, CB4: Python's repeat of a write from Go was refused

Found by an independent test of the Python SDK. The cluster compares bytes, and Go escapes `&` and writes floats otherwise. With a codec, only Python sent no digest for a counter's delete.

**Fix.** After a mismatch, Python tries Go's spelling. Changing its own would have broken repeats from released programs. A swap by value takes any bytes that decode to just that value. Go's repeat of Python's write, and one with no input, are mended [in the cluster](RC1-the-same-text-is-another-input.md). A nil slice is `null`, which is another value than `[]`.

**Test.** `test_a_value_with_gos_bytes_is_the_same_value`, `test_with_a_codec_a_counters_delete_is_like_any_other`.

**Taken back.** With a digest, a counter's delete was not known as a repeat of the last release's before the raise (a twin of CY5). It has none again,
and after the raise nodes ignore any (`test_a_counters_delete_has_no_digest_by_which_an_older_cluster_would_take_it_for_another`).

**In format 13** such a repeat is still refused, but [is told that its first request was carried out](../design/refusals-and-keys.md).
