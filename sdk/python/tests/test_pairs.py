"""Seeded pairs of an older and a newer type. Older code notices every field that it lacks, and passes it on."""

import dataclasses
import itertools
import json
import random
import typing
from datetime import UTC, datetime, timedelta
from decimal import Decimal

import pydantic
import pytest
from conftest import await_status, eventually, running

import keelson
from keelson._pass_on import pass_on, passed_on, places_in, without_passed_on
from keelson._values import Values

SCALARS = {
    int: lambda n: n * 2**60,
    str: lambda n: f'<é\u2028"{n}',
    float: lambda n: n / 7,
    bool: lambda n: n % 2 == 0,
    bytes: lambda n: n.to_bytes(4),
    Decimal: lambda n: Decimal(n) / 7,
    timedelta: lambda n: timedelta(microseconds=n),
    datetime: lambda n: datetime.fromtimestamp(n / 8, UTC),
}


def draw_pair(rng, count, depth=0):
    """Gives both types, and what makes a value of the newer. Each record has an `id` that no other has."""
    older, newer, makers = [("id", int)], [("id", int)], [lambda: next(count)]
    for _ in range(rng.randrange(1, 4)):
        if depth < 3 and rng.random() < 0.5:
            old, new, make = draw_pair(rng, count, depth + 1)
        else:
            old = new = rng.choice(list(SCALARS))
            make = lambda kind=new: SCALARS[kind](next(count))  # noqa: E731
        old, new, make = rng.choice(
            [
                (old, new, make),
                (old | None, new | None, lambda make=make: rng.choice([make(), None])),
                (list[old], list[new], lambda make=make: [make() for _ in range(rng.randrange(3))]),
                (dict[str, old], dict[str, new], lambda make=make: {f"k{next(count)}": make() for _ in range(rng.randrange(3))}),
            ]
        )
        is_known = rng.random() < 0.7
        for name in [f"f{next(count)}" for _ in range(rng.randrange(1, 3))]:
            older += [(name, old)] * is_known
            newer.append((name, new))
            makers.append(make)
    kind = dataclasses.make_dataclass("Newer", newer)
    return dataclasses.make_dataclass("Older", older), kind, lambda: kind(*(make() for make in makers))


def side_by_side(old, new):
    """Yields each part of the older value, with its like in the newer."""
    yield old, new
    if isinstance(old, list):
        for pair in zip(old, new, strict=True):
            yield from side_by_side(*pair)
    elif dataclasses.is_dataclass(old) or isinstance(old, dict):
        for name, part in getattr(old, "__dict__", old).items():
            yield from side_by_side(part, getattr(new, "__dict__", new)[name])


def edit_both(rng, whole_old, whole_new):
    old, new = rng.choice([pair for pair in side_by_side(whole_old, whole_new) if isinstance(pair[0], list) or hasattr(pair[0], "id")])
    if isinstance(old, list):
        order = rng.sample(range(len(old)), rng.randint(0, len(old)))
        old[:], new[:] = [old[at] for at in order], [new[at] for at in order]
        return
    twins = [(a.name, b.name) for a, b in itertools.pairwise(dataclasses.fields(old)) if a.type == b.type]
    swaps = twins and rng.random() < 0.5
    for value in vars(old), vars(new):
        if swaps:
            value[twins[0][0]], value[twins[0][1]] = value[twins[0][1]], value[twins[0][0]]
        else:
            value["id"] *= -1


def test_older_code_notices_what_it_lacks_and_gives_no_object_the_fields_of_another():
    carried = 0
    for seed in range(300):
        older, newer, make = draw_pair(rng := random.Random(seed), itertools.count(1))
        older, newer, new = Values(older), Values(newer), make()
        old = older.decode(stored := newer.encode(new))
        assert newer.decode(stored) == new and not newer.unknown_fields(stored), seed
        records = [pair for pair in side_by_side(old, new) if hasattr(pair[0], "id")]
        loses = any(part is not None and not hasattr(was, name) for was, now in records for name, part in vars(now).items())
        assert bool(older.unknown_fields(stored)) == loses, seed
        before = places_in(old)
        for _ in range(rng.randrange(1, 4)):
            edit_both(rng, old, new)
        following = older.encode(old)
        if loses:
            full = pass_on(older, stored, following, before, places_in(old))
            assert json.loads(full or following) == json.loads(newer.encode(new)), seed
            carried += full is not None
    assert carried > 0


def following(hint, first, change):
    values = Values(hint)
    before = places_in(value := values.decode(first))
    own = values.encode(value := change(value))
    return pass_on(values, first, own, before, places_in(value)) or own


@pytest.mark.xfail(reason="GO6: nothing tells a copy of an inner object from a new one", strict=True, raises=AssertionError)
def test_an_unknown_field_of_a_copied_inner_object_is_passed_on():
    first = b'[{"months":1,"discount":20}]'
    assert following(list[Subscription], first, lambda old: [dataclasses.replace(old[0], months=2)]) == b'[{"months":2,"discount":20}]'


def test_a_new_row_gets_no_field_of_one_that_looks_the_same():
    first = b'[{"months":1,"of":"ann"},{"Months":1,"of":"bob"}]'
    assert following(list[Subscription], first, lambda old: [old[1], Subscription(1)]) == b'[{"months":1,"of":"bob"},{"months":1}]'


@pytest.mark.parametrize("marks", [[], [pydantic.AfterValidator(lambda rows: sorted(rows, key=lambda row: row.n))]])
def test_no_row_gets_the_fields_of_another_if_a_model_reorders_them(marks):
    row = pydantic.create_model("Row", n=(int, ...))
    table = pydantic.create_model("Table", rows=(typing.Annotated[list[row], None, *marks], ...))
    first = b'{"rows":[{"n":2,"twice":4},{"n":1,"twice":2}]}'
    assert following(table, first, lambda old: old) == (b'{"rows":[{"n":1},{"n":2}]}' if marks else first)


def test_a_field_that_a_model_has_renamed_does_not_come_back_and_another_is_not_rounded():
    class Plan(pydantic.BaseModel):
        months: int = pydantic.Field(validation_alias=pydantic.AliasChoices("n", "months"))

    first = b'{"n":1,"rate":0.1000000000000000001}'
    assert following(Plan, first, lambda _: Plan(months=2)) == b'{"months":2,"rate":0.1000000000000000001}'
    assert following(list[Plan], b'[{"n":1}]', lambda old: old) == b'[{"months":1}]'


@dataclasses.dataclass
class Subscription:
    months: int


@pytest.mark.parametrize("spelling", ["months", "Months"])
async def test_older_code_passes_on_an_unknown_field_of_a_first_input(client, spelling):
    older, newer = keelson.Workflow("bill", Subscription, None), keelson.Workflow("bill", dict[str, int], None)

    async def bill(run, subscription):
        if subscription.months < 2:
            raise older.continue_as_new(Subscription(subscription.months + 1))

    (worker := keelson.Worker(client)).handle(older, bill)
    async with running(worker.run()):
        await newer.execute(client, "r", {spelling: 0, "discount": 20})
    assert (await client._connection.ask(history={"run_id": "r"})).history.input == b'{"months":2,"discount":20}'


def going_round(client, hint, change):
    """Has the run "r" continue as new until `change` gives nothing."""
    older = keelson.Workflow("loop", hint, None)

    async def loop(run, value):
        if value := change(value):
            raise older.continue_as_new(value)

    (worker := keelson.Worker(client)).handle(older, loop)
    return running(worker.run())


async def last_input(client, first):
    await keelson.Workflow("loop", bytes, None).execute(client, "r", first)
    return (await client._connection.ask(history={"run_id": "r"})).history.input


async def test_an_unknown_field_of_an_inner_object_is_passed_on(client):
    async with going_round(client, list[Subscription], lambda rows: rows[1:]):
        assert await last_input(client, b'[{"months":1,"of":"ann"},{"months":1},{"months":1,"of":"bob"}]') == b'[{"months":1,"of":"bob"}]'


async def test_a_next_input_keeps_the_digits_of_a_number(client):
    async with going_round(client, list[float], lambda rates: rates[1:]):
        assert await last_input(client, b"[0.1000000000000000002,0.1,0.1000000000000000001]") == b"[0.1000000000000000001]"


@pytest.mark.xfail(reason="CB1: pydantic makes a plain float", strict=True, raises=AssertionError)
async def test_a_model_keeps_the_digits_of_a_float_in_a_next_input(client):
    model = pydantic.create_model("Loan", rate=(float, ...), n=(int, ...))
    async with going_round(client, model, lambda loan: not loan.n and model(rate=loan.rate, n=1)):
        last = await last_input(client, b'{"rate":0.1000000000000000001,"n":0}')
    assert last == b'{"rate":0.1000000000000000001,"n":1}'


@dataclasses.dataclass
class Discounted(Subscription):
    discount: int = 0


@pytest.mark.parametrize(("newer", "version"), [(Discounted, 0), (Subscription, 1)])
async def test_older_code_is_blocked_for_a_newer_field_and_not_for_one_that_was_passed_on(client, newer, version):
    go = keelson.Signal("go", None)

    def deployed(hint, version):
        billing = keelson.Workflow("loop", hint, None)

        async def bill(run, subscription):
            if not subscription.months:
                raise billing.continue_as_new(hint(1))
            await run.wait(go)

        (worker := keelson.Worker(client)).handle(billing, bill, version=version)
        return running(worker.run())

    async def is_decided():
        return bool((info := await client.runs.describe("r")).ended_at or info.failure)

    await keelson.Workflow("loop", bytes, None).start(client, "r", b'{"months":0,"source":"web"}')
    async with deployed(newer, version):
        await await_status(client, "waiting")
    await go.send(client, "r", None)
    async with deployed(Subscription, 0):
        await eventually(is_decided, True)
        failure = (await client.runs.describe("r")).failure
    assert "would drop discount" in str(failure) if newer is Discounted else not failure
    assert (await client._connection.ask(history={"run_id": "r"})).history.passed_on.hex() == "4ad148db"


def test_objects_that_are_linked_many_times_over_are_not_walked_by_every_path():
    task = {}
    for _ in range(12):
        task = {"first": task, "second": task}
    assert len(places_in(task)) <= 4 * 12


def guarded_fields(passed: int, written: int) -> list[str]:
    """Every row has a discount. The input's maker has passed on the first ones, and written the others."""
    values, row = Values(list[Subscription]), {"months": 1, "discount": 20}
    full, own = (json.dumps([first] * passed + [row] * written).encode() for first in (row, {"months": 1}))
    return values.unknown_fields(without_passed_on(values, full, passed_on(full, own)))


def test_a_passed_on_field_does_not_hide_its_namesake_elsewhere():
    assert guarded_fields(1024, 1) == ["discount"]
    assert passed_on('{"é":[{"b":1}]}'.encode(), '{"é":[{}]}'.encode()).hex() == "23486517"


@pytest.mark.parametrize("count", [1024, 1025])
def test_many_passed_on_fields_block_no_run(count):
    assert not guarded_fields(count, 0)


@pytest.mark.xfail(reason="SY5: over 1,024 passed-on fields are known only by their names", strict=True, raises=AssertionError)
def test_many_passed_on_fields_do_not_hide_their_namesake():
    assert guarded_fields(1025, 1)
