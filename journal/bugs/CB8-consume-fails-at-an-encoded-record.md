# CB8: stream consume failed at the first record of a payload codec

Found by an independent test of codecs.

**Cause.** The command uses the SDK's groups, and a client without a codec refuses such a record.

**Fix.** It gives the SDK a codec that shows payloads as they are stored, as stream read does.

**Test.** `TestAGroupShowsARecordOfACodecAsAReadDoes`.
