"""Seeded pairs of an older and a newer type. Older code notices every field that it lacks, and passes on those at the top."""

import dataclasses
import itertools
import json
import random
from datetime import UTC, datetime, timedelta
from decimal import Decimal

import pydantic
import pytest
from conftest import running

import keelson
from keelson._pass_on import pass_on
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
        for _ in range(rng.randrange(1, 4)):
            edit_both(rng, old, new)
        following = older.encode(old)
        if loses:
            full = pass_on(older, stored, following)
            assert json.loads(full or following) == json.loads(newer.encode(new)) | json.loads(following), seed
            carried += full is not None
    assert carried > 0


@pytest.mark.xfail(reason="GO6: nothing tells which inner object has become which", strict=True)
def test_an_unknown_field_of_an_inner_object_is_passed_on():
    assert pass_on(Values(dict[str, Subscription]), b'{"ann":{"months":1,"discount":20}}', b'{"ann":{"months":2}}')


def test_a_field_that_a_model_has_renamed_does_not_come_back_and_another_is_not_rounded():
    class Plan(pydantic.BaseModel):
        months: int = pydantic.Field(validation_alias=pydantic.AliasChoices("n", "months"))

    assert pass_on(Values(Plan), b'{"n":1,"rate":0.1000000000000000001}', b'{"months":2}') == b'{"months":2,"rate":0.1000000000000000001}'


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
