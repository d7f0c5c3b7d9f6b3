# Over gRPC, a failed swap of a large value had no code

Found by a tester of the clients, on real processes and with no fault.

## How it showed

A swap lost on a key with a value of 100 KB. Python's gRPC reported `RESOURCE_EXHAUSTED` in place of the conflict. In Node that call was never answered, and nor was any other on its connection.

## Cause

A refusal has the key's current value, of up to 1 MiB. gRPC sends an error's details in a header, and its libraries take 8 to 64 KiB of those.

## Fix

Every error of a method that is called over gRPC or gRPC-Web is cut down to fit in 8 KiB. A value over 1 KiB is left out, and `value_omitted` says so. A message over 768 bytes loses its middle.

## Test

`TestAFailedSwapFitsInTheHeadersThatGRPCsLibrariesTake` and `TestALongMessageLosesItsMiddleOverGRPC`.

## Cost

Protocol: one more field in `Error`. A gRPC client must read a large value again after a conflict.

## Relatives

A delete, an add and a transaction go through the same interceptor. JSON over HTTP and the SDKs' own protocol have errors in the body, and still get the whole value.
