import asyncio
import copy
import enum
import json
import pickle
from dataclasses import asdict, dataclass, make_dataclass
from datetime import UTC, datetime, timedelta
from decimal import Decimal
from uuid import UUID

import pydantic
import pytest
from conftest import refused, running

import keelson
from keelson._values import Values

FINE, OTHER = "2026-01-02T03:04:05.123456789Z", "2026-01-02T03:04:06.000000001+02:00"


class State(enum.Enum):
    OPEN = "open"
    PAID = "paid"

    @classmethod
    def _missing_(cls, value):
        return cls.OPEN


class Bill(pydantic.BaseModel):
    n: int
    at: datetime


@dataclass
class Row:
    n: int
    state: State


def rewritten(hint, stored, edit, dropping=()):
    values, stored = Values(hint), json.dumps(stored).encode()
    edit(value := values.decode(stored))
    kept, lost = values.written_over(stored, values.encode(value), dropping)
    return lost[0].path if lost else json.loads(kept)


def bump(value):
    value.n += 1


def test_a_converted_value_is_refused_whatever_the_code_does():
    row = {"n": 1, "state": "refunded"}
    assert rewritten(Row, row, bump) == rewritten(Row, row, lambda row: setattr(row, "state", State.PAID)) == "state"
    assert rewritten(list[Row], [row, row | {"n": 2}], list.reverse) == rewritten(list[Row], [row], list.clear) == "state"
    assert rewritten(Row, row, bump, ["state"]) == rewritten(Row, row, bump, [""]) == {"n": 2, "state": "open"}
    _, (loss,) = Values(Row).written_over(json.dumps(row).encode(), b"{}")
    assert str(loss).startswith('it is stored as "refunded" and the type writes it as "open": deploy')


def test_a_time_keeps_its_digits_unless_it_is_changed():
    bill = {"n": 1, "at": FINE}
    assert rewritten(Bill, bill, bump) == bill | {"n": 2}
    assert rewritten(Bill, bill, lambda bill: setattr(bill, "at", datetime(2027, 1, 1, tzinfo=UTC)))["at"] == "2027-01-01T00:00:00Z"


def model_of(hint):
    return pydantic.create_model("Model", part=(hint, ...))


def class_of(hint):
    return make_dataclass("Class", [("part", hint)])


@pytest.mark.parametrize(
    ("hint", "stored", "written"),
    [
        (model_of(int), '"9007199254740993"', None),
        (model_of(int), '"01234"', None),
        (class_of(Decimal), "1200", None),
        (model_of(Decimal), "12.5", None),
        (model_of(float), '"12.50"', None),
        (class_of(UUID), '"E621E1F8-C36C-495A-93FC-0C247A3E6E5F"', None),
        (class_of(dict[UUID, int]), '{"E621E1F8-C36C-495A-93FC-0C247A3E6E5F":7}', None),
        (model_of(dict[datetime, int]), f'{{"{FINE}":7}}', None),
        (class_of(int), '"many"', None),
        (model_of(list[float]), "[5,1.50]", "[5,1.5]"),
        (class_of(float), "1000000000000000000000", "1000000000000000000000"),
        (class_of(Decimal), '"0.00000001"', '"1E-8"'),
        (model_of(set[int]), "[2,1]", "[1,2]"),
    ],
)
def test_no_kind_of_leaf_and_no_key_becomes_another(hint, stored, written):
    values, stored = Values(hint), b'{"part":%s}' % stored.encode()
    kept, lost = values.written_over(stored, values.encode(values.decode(stored)) if written else b"{}")
    assert (None if lost else kept.decode()) == (written and f'{{"part":{written}}}')


@dataclass
class Timed:
    at: datetime
    took: timedelta


@pytest.mark.parametrize("copied", [copy.deepcopy, lambda value: Timed(**asdict(value)), lambda value: pickle.loads(pickle.dumps(value))])
def test_a_copy_keeps_the_nanoseconds(copied):
    values, stored = Values(Timed), b'{"at":"%s","took":1999}' % FINE.encode()
    assert values.encode(copied(values.decode(stored))) == stored


async def test_a_swap_by_value_over_an_unknown_field_is_refused_and_is_no_conflict(client):
    rows, raw, row = keelson.Keys("", Row), keelson.Keys("", dict), Row(1, State.OPEN)
    await raw.put(client, "k", {"n": 1, "state": "open", "axles": 3})
    with refused("invalid"):
        await rows.put(client, "k", row, if_value=row)
    with refused("invalid"):
        await client.transact(lambda tx: rows.put(tx, "k", row, if_value=row))
    await rows.put(client, "k", Row(2, State.OPEN), if_value=row, dropping=["axles"])
    assert await raw.get(client, "k") == {"n": 2, "state": "open"}


async def test_a_swap_stores_the_value_as_it_was_at_the_call(client):
    rows, raw, row = keelson.Keys("", Row), keelson.Keys("", str), Row(2, State.OPEN)
    await raw.put(client, "k", '{"state": "open", "n": 1}')
    swapping = asyncio.create_task(rows.put(client, "k", row, if_value=Row(1, State.OPEN)))
    await asyncio.sleep(0)
    row.n = 3
    await swapping
    assert await rows.get(client, "k") == Row(2, State.OPEN)


async def test_a_keyed_swap_keeps_a_whole_number_whole_and_can_be_repeated(client):
    rates, raw = keelson.Keys("", Rate := model_of(float)), keelson.Keys("", str)
    version = await raw.put(client, "k", '{"part":5}')
    first, repeat = [await rates.put(client, "k", Rate(part=5), if_version=version, idempotency_key="once") for _ in range(2)]
    assert (repeat, await raw.get(client, "k")) == (first, '{"part":5}')


def test_the_details_of_a_failure_keep_a_long_number():
    details = b'{"sum":1234567890.12345678901234567}'
    assert Values(dict).encode(keelson.Failure("application", "", {"code": details}).details("code")) == details


def test_a_time_follows_an_edited_item_unless_two_are_read_as_one():
    bills = [{"n": 1, "at": FINE}, {"n": 5, "at": OTHER}]
    assert rewritten(list[Bill], bills, lambda b: (b.reverse(), *map(bump, b))) == [{"n": 6, "at": OTHER}, {"n": 2, "at": FINE}]
    bills[1]["at"] = FINE.replace("789", "788")
    assert rewritten(list[Bill], bills, lambda bills: list(map(bump, bills))) == "at"


def test_leaves_that_are_converted_together_are_refused():
    @dataclass
    class Weight:
        n: int
        unit: str

        def __post_init__(self):
            if self.unit == "kg":
                self.n, self.unit = self.n * 1000, "g"

    assert rewritten(Weight, {"n": 2, "unit": "kg"}, lambda _: None) == "n"
    assert rewritten(Weight, {"n": 2, "unit": "kg"}, bump, ["n"]) == "unit"


async def test_each_write_that_rests_on_a_read_keeps_the_nanoseconds(client):
    bills, raw = keelson.Keys("b/", Bill), keelson.Keys("b/", dict)
    await raw.put(client, "k", {"n": 0, "at": FINE})

    def following(bill):
        return bill.model_copy(update={"n": bill.n + 1})

    async def add(tx):
        await bills.put(tx, "k", following(await bills.get(tx, "k")))

    await asyncio.gather(*(client.transact(add) for _ in range(20)))
    bill = await bills.get(client, "k")
    version = await bills.put(client, "k", bill := following(bill), if_value=await bills.get(client, "k"))
    with refused("invalid"):
        await bills.put(client, "k", following(bill), if_version=version, idempotency_key="once")
    await bills.put(client, "k", following(bill), if_version=version)
    assert await raw.get(client, "k") == {"n": 22, "at": FINE}


async def test_so_does_a_next_input(client):
    loop, raw = keelson.Workflow("loop", Bill, None), keelson.Workflow("loop", dict, None)

    async def code(run, bill):
        if bill.n < 2:
            bump(bill)
            raise loop.continue_as_new(bill)

    (worker := keelson.Worker(client)).handle(loop, code)
    async with running(worker.run()):
        await raw.execute(client, "r", {"n": 0, "at": FINE})
    found = (await client._connection.ask(history={"run_id": "r"})).history
    assert json.loads(found.input) == {"n": 2, "at": FINE}


@pytest.mark.parametrize("number", ["1234567890.12345678901234567", "1.00000000000000000001", "12345678901234567890123.5"])
@pytest.mark.parametrize("paid", [make_dataclass("Paid", [("amount", int)]), pydantic.create_model("Paid", amount=(int, ...))])
def test_a_long_fraction_for_an_int_does_not_make_a_value_the_next_type_of_its_union(paid, number):
    with pytest.raises(keelson.DecodeError):
        Values(paid | make_dataclass("Unpaid", [("note", str, "")])).decode(b'{"amount":%s}' % number.encode())


@pytest.mark.parametrize("number", ["1234567890.12345678901234567", "1.00000000000000000001", "12345678901234567890123.5", "1e30"])
def test_nor_of_a_union_within_a_model(number):
    paid, unpaid = pydantic.create_model("Paid", amount=(int, ...)), pydantic.create_model("Unpaid", note=(str, ""))
    stored = b'{"bills":[{"amount":%s}],"unknown":1}' % number.encode()
    with pytest.raises(keelson.DecodeError, match="cannot hold"):
        Values(pydantic.create_model("Order", bills=(list[paid | unpaid], ...))).decode(stored)
    assert Values(pydantic.create_model("Order", bills=(list[unpaid], ...))).decode(stored).bills == [unpaid()]


def test_a_later_type_of_such_a_union_may_hold_the_fraction():
    paid, exact = pydantic.create_model("Paid", amount=(int, ...)), pydantic.create_model("Exact", amount=(Decimal, ...))
    order = Values(pydantic.create_model("Order", bill=(paid | exact, ...))).decode(b'{"bill":{"amount":1234567890.12345678901234567}}')
    assert order.bill.amount == Decimal("1234567890.12345678901234567")


@dataclass
class Plan:
    n: int
    tags: list[str]
    blob: bytes
    note: str | None = None

    def __post_init__(self):
        self.note = self.note or ""


def test_a_default_does_not_replace_a_stored_null():
    stored, written = {"n": 1, "tags": None, "blob": None, "note": None}, {"n": 2, "tags": [], "blob": "", "note": ""}
    assert rewritten(Plan, stored, bump) == rewritten(list[Plan], [stored], list.clear) == "note"
    assert rewritten(Plan, stored, bump, ["note"]) == rewritten(Plan, {"n": 1}, bump) == written


@pytest.mark.parametrize(
    ("hint", "part", "want"),
    [
        (datetime, "2027-01-10T09:00:00.5", "2027-01-10T09:00:00.500000"),
        (set[Decimal], ["10.0", "9", "0.0000001", "0.5"], ["0.5", "10.0", "1E-7", "9"]),
        (set[datetime], ["2027-01-10T09:00:00.5Z", "2027-01-10T09:00:00.51Z"], [f"2027-01-10T09:00:00.5{n}0000Z" for n in "01"]),
    ],
)
def test_what_is_only_respelled_is_written_back(hint, part, want):
    got = rewritten(model_of(hint), {"part": part}, lambda _: None)["part"]
    assert (sorted(got) if isinstance(got, list) else got) == want


@pytest.mark.parametrize("time", ["2027-01-10 09:00:00", "2027-01-10T09:00Z", "2027-01-10T09:00:00+0100"])
def test_a_time_in_another_layout_is_refused(time):
    assert rewritten(model_of(datetime), {"part": time}, lambda _: None) == "part"
