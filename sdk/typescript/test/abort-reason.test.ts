// The reason of the signal that ended a request may be another request's error, and says nothing about this one.

import assert from "node:assert/strict";
import { test } from "node:test";
import { Failure, KeelsonError, keys, PermanentError, workflow } from "keelson";
import { open, serve } from "./fixture.js";

const seats = keys<number>("seats/");

test("a step is not judged by the reason for which one of its requests was aborted", async (t) => {
  const other = await open(t);
  const refusal: unknown = await seats.get(other, "x".repeat(1 << 16)).catch((error: unknown) => error);
  assert.ok(refusal instanceof KeelsonError);
  let attempts = 0;
  const booking = workflow("booking", (run) =>
    run.call(
      "book",
      () => seats.put(other, "1a", 1, { signal: AbortSignal.abort(++attempts === 1 ? refusal : new PermanentError("", { code: "x" })) }),
      { maxAttempts: 3, firstDelayMs: 1 },
    ),
  );
  const client = await serve(t, [booking]);
  await booking.start(client, "run", undefined);
  await assert.rejects(booking.result(client, "run"), (error) => error instanceof Failure && !error.is("x"));
  assert.equal(attempts, 3);
});
