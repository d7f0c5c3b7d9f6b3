# Three changes of values that no SDK can see

**Found by** the author of [the rule for writing back](../design/writing-back.md), as its remainders. All three are open, with expected failures in `converted_open_test.go`.
For each there are two programs that hand the SDK the same input and need different results. So each cure below has a price. For new writes of the last, that is only compatibility.

## A time that replaces one read as the same

`05.123456789` is stored, and the type reads `05.123`. Both programs add 1 to a count.

| the program | needs |
|---|---|
| copies the value, as `structuredClone` does, and leaves the time alone | `05.123456789` |
| sets the time to `05.123`, which it has from elsewhere | `05.123` |

The stored bytes, the type and the written value are equal, and in both the time is a new object. So any result that is stored is wrong for one of them.
Only a refusal of both is never wrong, and that refuses every edit through a `Date` or a pydantic `datetime` of what Go has stamped. Those are ordinary values.
To mark the objects that were read fails at the copy, which then loses its digits without a word, as in [SD13](SD13-a-deep-copy.md).

The harm is bounded only for the type that writes, which reads the stored time as exactly the one that its code has set. Other readers see the wrong digits or offset.

## A caller's value that is moved and changed

Version 0 gets `{"Asked":"frozen","State":""}`, and continues with `{"Asked":"","State":"FROZEN"}`. Version 1 would convert `State`.

| version 0 | version 1 needs |
|---|---|
| works `State` out from `Asked` | a refusal |
| clears `Asked`, and sets `State` to a constant of its own | to pass, since a higher version may convert what a lower one has made |

The SDK sees the two inputs and the two versions, which are equal in both. Only the flow of data within the code differs, and no SDK can follow that.
To guard each field that changes while a given value leaves is [TL2](TL2-TL3-TL6-TL9-open-refusals-of-values.md) for nearly every loop, since a counter leaves at each turn.
To guard only new names would pass the expected failure, and not the case above. To guard all would end the promise that the second program relies on.

## A nil `*string` that is read as a `string`

| the writer | stores | a `string` needs |
|---|---|---|
| puts the text "null", from any SDK or the command line | `null` | "null" |
| puts a nil `*string`, a `None` or a `null` | `null` | an error |

A value has no type in the cluster, so for all that is stored no reader is right for both. For new writes a fix is possible, and is a trade-off with compatibility. One of the two would need other bytes, or a refusal:

- To quote the text helps only once readers refuse the bare one. That makes a stored text unreadable, and one from the command line or from an older SDK.
- To respell the nil, as with a space behind it, gives a false conflict to each keyed swap by value between an older SDK and a newer one, since Go compares those very bytes. It would help no nil that is already stored.
- To refuse the nil stops each program with a `Keys[*string]`, which reads its own values rightly.

A `string` reads every other JSON as its text too, such as `5` and `{}`.
