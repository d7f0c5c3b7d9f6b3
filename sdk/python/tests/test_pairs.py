"""Seeded pairs of an older and a newer type. Older code notices every field that it lacks."""

import dataclasses
import itertools
import random
import typing
from datetime import UTC, datetime, timedelta
from decimal import Decimal

import pydantic
import pytest
from conftest import await_status, eventually, running

import keelson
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


def test_older_code_notices_what_it_lacks():
    losses = 0
    for seed in range(300):
        older, newer, make = draw_pair(random.Random(seed), itertools.count(1))
        older, newer, new = Values(older), Values(newer), make()
        old = older.decode(stored := newer.encode(new))
        assert newer.decode(stored) == new and not newer.unread_parts(stored), seed
        records = [pair for pair in side_by_side(old, new) if hasattr(pair[0], "id")]
        loses = any(part is not None and not hasattr(was, name) for was, now in records for name, part in vars(now).items())
        assert bool(older.unread_parts(stored)) == loses, seed
        losses += loses
    assert 0 < losses < 300


@dataclasses.dataclass(frozen=True)
class Subscription:
    months: int


def unread(hint, stored, dropping=()):
    return [part.path for part in Values(hint).unread_parts(stored.encode(), dropping)]


@pytest.mark.parametrize(
    ("hint", "stored", "path"),
    [
        (Subscription, '{"Months":1%s}', "x"),
        (frozenset[Subscription], '[{"months":2},{"months":1%s}]', "x"),
        (pydantic.RootModel[list[Subscription]], '[{"months":1%s}]', "x"),
        (dict[datetime, Subscription], '{"2027-01-01T00:00:00Z":{"months":1%s}}', "2027-01-01T00:00:00Z.x"),
    ],
)
def test_all_but_a_null_counts_wherever_it_is(hint, stored, path):
    assert unread(hint, stored % "") == unread(hint, stored % ',"x":null') == []
    for zero in "false", "0", '""', "[]", "{}":
        assert unread(hint, stored % f',"x":{zero}') == [path]


def test_a_model_may_sort_a_list_and_may_not_filter_it():
    def table(hint, change):
        return pydantic.create_model("Table", rows=(typing.Annotated[list[hint], pydantic.AfterValidator(change)], ...))

    assert unread(table(dict[str, int], lambda rows: sorted(rows, key=list)), '{"rows":[{"b":1},{"a":1}]}') == []
    assert unread(table(str, lambda tags: [tag for tag in tags if tag != "new"]), '{"rows":["new","a"]}') == ["rows"]


def test_a_list_that_comes_back_shorter_has_lost_an_item_even_one_that_equals_another():
    point = pydantic.create_model("Point", at=(typing.Annotated[list[int], pydantic.AfterValidator(lambda at: at[:2])], ...))
    assert unread(point, '{"at":[0,5,0]}') == ["at"]
    assert unread(point, '{"at":[0,5,0]}', dropping=["at"]) == []
    assert (unread(set[str], '["b","a"]'), unread(set[str], '["a","b","a"]')) == ([], [""])
    assert unread(frozenset[Subscription], '[{"months":1},{"months":1,"x":0}]') == [""]


def test_rows_that_are_sorted_and_changed_must_each_fit_into_all():
    def table(change):
        ordered = pydantic.AfterValidator(lambda rows: sorted(map(change, rows), key=lambda row: row["kind"]))
        return pydantic.create_model("Table", rows=(typing.Annotated[list[dict], ordered], ...))

    stored = '{"rows":[{"kind":"cash","fee":3},{"kind":"card"}]}'
    assert unread(table(lambda row: {"fee": 0, **row} if row["kind"] == "card" else {"kind": row["kind"]}), stored) == ["rows.fee"]
    assert unread(table(lambda row: {"fee": 0, "note": "", **row}), stored) == []


def test_rows_that_stay_in_their_places_may_each_have_a_set():
    rows = list[pydantic.create_model("Row", tags=(set[int], ...))]
    assert unread(rows, '[{"tags":[2,1,3]},{"tags":[3,2]}]') == []
    assert unread(rows, '[{"tags":[2,1,3]},{"tags":[3,2],"x":1}]') == ["x"]


def test_a_default_does_not_pass_for_a_field_that_a_model_has_not_read():
    assert unread(pydantic.create_model("Plan", months=(int, 0)), '{"Months":5}') == ["Months"]


def test_nor_does_that_of_a_dataclass_which_pydantic_reads():
    plan = dataclasses.make_dataclass("Plan", [("months", int, 1)])
    plans = pydantic.create_model("Plans", all=(list[plan], ...))
    assert unread(plans, '{"all":[{"Months":5}]}') == ["all.Months"]
    assert unread(plans, '{"all":[{"months":1},{"months":5},{}]}') == []
    assert unread(pydantic.dataclasses.dataclass(plan), '{"Months":0}') == ["Months"]
    either = pydantic.Field(1, validation_alias=pydantic.AliasChoices("months", "Months"))
    assert unread(list[pydantic.create_model("Plan", months=(int, either))], '[{"Months":1},{"Months":5}]') == []


def test_nor_does_one_that_is_made_anew_or_by_a_validator():
    made = dataclasses.field(default_factory=itertools.count().__next__)
    assert unread(pydantic.dataclasses.dataclass(dataclasses.make_dataclass("Plan", [("id", int, made)])), '{"ID":70}') == ["ID"]

    class Plan(pydantic.BaseModel):
        @pydantic.model_validator(mode="before")
        @classmethod
        def fill(cls, given):
            return {"months": 1, "tags": ["new"], "of": {"name": "nobody"}, **given}

        months: int
        tags: list[str]
        of: dict[str, str]

    assert unread(Plan, '{"Months":12,"Tags":[],"Of":{"name":"ann"}}') == ["Months", "Tags", "Of"]
    assert unread(Plan, '{"months":12,"tags":[],"of":{"name":"ann"}}') == []


def test_a_model_may_read_a_name_in_another_case_and_respell_its_value():
    def either(hint, name):
        return hint, pydantic.Field(validation_alias=pydantic.AliasChoices(name, name.title()))

    fee = pydantic.create_model("Fee", at=either(datetime, "at"), due=either(Decimal, "due"))
    bill = pydantic.create_model("Bill", fees=either(list[fee], "fees"))
    assert unread(bill, '{"Fees":[{"At":"2027-01-09T21:37:40.12Z","Due":1.50}]}') == []


def test_dropping_takes_a_whole_object_and_lists_within_a_list():
    leg = dataclasses.make_dataclass("Leg", [("to", str)])
    assert unread(dict[str, leg], '{"first":{"to":"a","toll":1},"firsts":{"to":"b","toll":1}}', ["first"]) == ["firsts.toll"]
    assert unread(list[list[leg]], '[[{"to":"a","toll":1}]]', ["[][].toll"]) == []


async def test_a_put_is_judged_by_what_its_own_transaction_has_left_in_the_key(client):
    narrow, whole = keelson.Keys("", Subscription), keelson.Keys("", dict)

    async def widen_and_erase(tx):
        await whole.put(tx, "k", {**await whole.get(tx, "k"), "of": "ann"})
        await narrow.put(tx, "k", await narrow.get(tx, "k"))

    async def begin_anew(tx):
        await narrow.get(tx, "k")
        await narrow.delete(tx, "k")
        await narrow.put(tx, "k", Subscription(2))

    await whole.put(client, "k", {"months": 1})
    with pytest.raises(keelson.KeelsonError, match='would erase its field "of"'):
        await client.transact(widen_and_erase)
    await whole.put(client, "k", {"months": 1, "of": "ann"})
    await client.transact(begin_anew)
    assert await whole.get(client, "k") == {"months": 2}


def test_a_value_that_is_read_as_none_is_lost_unless_it_is_empty():
    known = typing.Annotated[str | None, pydantic.AfterValidator(lambda text: text if text == "open" else None)]
    order = pydantic.create_model("Order", state=(known, None))
    assert [unread(order, f'{{"state":"{state}"}}') for state in ("open", "", "frozen")] == [[], [], ["state"]]


@pytest.mark.parametrize("name", ["legs.toll", "legs[].toll", "*[].toll"])
def test_rows_may_become_alike_by_a_default_or_by_dropping(name):
    leg = dataclasses.make_dataclass("Leg", [("to", str), ("tons", int, 1)])
    assert unread(list[leg], '[{"to":"a"},{"to":"a","tons":1}]') == []
    assert Values(list[leg]).unread_parts(b'[{"to":"a","toll":2}]', ["[].toll"]) == []
    legs = Values(dict[str, list[leg]])
    stored = b'{"legs":[{"to":"a","tons":1,"toll":2},{"to":"b"},{"to":"a","tons":1}]}'
    assert [part.path for part in legs.unread_parts(stored)] == ["legs.toll"]
    assert legs.unread_parts(stored, [name]) == []


class Loose(pydantic.BaseModel, extra="allow", frozen=True):
    months: int


go = keelson.Signal("go", None)


def deployed(client, hint, waits=False, **options):
    """Has runs continue as new twice, with a copy of their one row."""
    billing = keelson.Workflow("loop", list[hint], None)

    async def bill(run, rows):
        if waits and rows[0].months == 1:
            await run.wait(go)
        if (months := rows[0].months + 1) <= 2:
            raise billing.continue_as_new([rows[0].model_copy(update={"months": months}) if hint is Loose else hint(months)])

    (worker := keelson.Worker(client)).handle(billing, bill, **options)
    return running(worker.run())


raw = keelson.Workflow("loop", bytes, None)


async def end_or_block(client):
    async def is_decided():
        return bool((info := await client.runs.describe("r")).ended_at or info.failure)

    await eventually(is_decided, True)
    info = await client.runs.describe("r")
    return f"{info.failure.kind}: {info.failure}" if info.failure else info.status


async def last_input(client):
    await raw.result(client, "r")
    return (await client._connection.ask(history={"run_id": "r"})).history.input


@pytest.mark.parametrize(
    ("hint", "dropping", "last"), [(Loose, [], b'[{"months":2,"of":"ann"}]'), (Subscription, ["of"], b'[{"months":2}]')]
)
async def test_an_unknown_field_of_a_first_input_blocks_a_run_that_continues_until_code_keeps_or_drops_it(client, hint, dropping, last):
    async with deployed(client, Subscription, version=3):
        await raw.execute(client, "ends", b'[{"months":2,"of":"ann"}]')
        await raw.start(client, "r", b'[{"months":0,"of":"ann"}]')
        assert (await end_or_block(client)).startswith('mismatch: continuing as new would erase "of" of its input')
    async with deployed(client, hint, version=3, dropping=dropping):
        assert await last_input(client) == last


@pytest.mark.parametrize(
    ("options", "end"), [({}, "would drop of"), ({"version": 1}, 'would erase "of"'), ({"dropping": ["of"]}, "completed")]
)
async def test_a_field_that_a_caller_has_given_may_be_dropped_from_a_later_input_only_by_name(client, options, end):
    await raw.start(client, "r", b'[{"months":0,"of":"ann"}]')
    async with deployed(client, Loose, waits=True):
        await await_status(client, "waiting")
    await go.send(client, "r", None)
    async with deployed(client, Subscription, waits=True, **options):
        assert end in await end_or_block(client)


async def test_a_next_input_keeps_the_digits_of_a_number(client):
    rates = keelson.Workflow("loop", list[float], None)

    async def loop(run, value):
        if value[1:]:
            raise rates.continue_as_new(value[1:])

    (worker := keelson.Worker(client)).handle(rates, loop)
    await raw.start(client, "r", b"[0.1000000000000000002,0.1,0.1000000000000000001]")
    async with running(worker.run()):
        assert await last_input(client) == b"[0.1000000000000000001]"
